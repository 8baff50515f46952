package dev.troupe.process.time;

/** An action that is due at a deadline. */
public final class Alarm {
  static final int UNQUEUED = -1;

  final AlarmHeap heap;
  final long deadline;
  final long sequence;
  final Runnable action;
  int position = UNQUEUED;

  private final Clock clock;

  Alarm(Clock clock, AlarmHeap heap, long deadline, long sequence, Runnable action) {
    this.clock = clock;
    this.heap = heap;
    this.deadline = deadline;
    this.sequence = sequence;
    this.action = action;
  }

  /** Frees the alarm. Its action may still run if it is already due. */
  public void cancel() {
    clock.cancel(this);
  }

  boolean isBefore(Alarm other) {
    return deadline != other.deadline ? deadline < other.deadline : sequence < other.sequence;
  }
}
