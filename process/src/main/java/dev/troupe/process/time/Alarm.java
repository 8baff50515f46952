package dev.troupe.process.time;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** An action that is due at a deadline. */
public final class Alarm {
  static final Comparator<Alarm> EARLIEST_FIRST =
      (one, other) ->
          one.deadline != other.deadline
              ? Long.compare(one.deadline, other.deadline)
              : Long.compare(one.sequence, other.sequence);

  final long deadline;

  private final long sequence;
  private volatile @Nullable Runnable action;

  Alarm(long deadline, long sequence, Runnable action) {
    this.deadline = deadline;
    this.sequence = sequence;
    this.action = action;
  }

  /** Lets go of the action, which may still run if it is already due. It takes no lock. */
  public void cancel() {
    action = null;
  }

  boolean isCancelled() {
    return action == null;
  }

  void ring() {
    Runnable wanted = action;
    if (wanted != null) {
      wanted.run();
    }
  }
}
