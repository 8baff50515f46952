package dev.troupe.process.schedule;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The signals and the recovery that wait for a worker. A worker runs them when it has no live task,
 * and otherwise for their {@linkplain Shares share} of its time.
 *
 * <p>Invariant: only the upper half of the seats take them, which leaves cores free for live work
 * and for the network's thread, and they take no recovery while a signal waits. But once signals
 * have kept coming for half a second they are <em>overdue</em>: every seat takes them, and for most
 * of its time. A node is missed after 3 s, and its signals are promised within 5.
 *
 * <p>A process is in each queue at most once, which bounds them.
 */
final class DeferredTasks {
  private static final long OVERDUE_NANOS = 500_000_000;

  /** A signal that finds none waiting, and none added or taken for so long, begins a new wave. */
  private static final long BETWEEN_WAVES_NANOS = 50_000_000;

  private static final long PRECISION_NANOS = 1_000_000;

  private final Queue<Task> signals = new ConcurrentLinkedQueue<>();
  private final Queue<Task> recovery = new ConcurrentLinkedQueue<>();
  private final int firstSeat;

  private volatile long waveBegan = System.nanoTime();
  private volatile long lastSignal = waveBegan;

  DeferredTasks(int seats) {
    firstSeat = seats - Math.max(1, seats / 2);
  }

  void addSignal(Task task) {
    long now = System.nanoTime();
    if (now - lastSignal > BETWEEN_WAVES_NANOS && signals.isEmpty()) {
      waveBegan = now;
    }
    noteSignalAt(now);
    signals.add(task);
  }

  void addRecovery(Task task) {
    recovery.add(task);
  }

  boolean isEmpty() {
    return signals.isEmpty() && recovery.isEmpty();
  }

  boolean isOverdue() {
    return !signals.isEmpty() && System.nanoTime() - waveBegan > OVERDUE_NANOS;
  }

  /** The seats from this one on take these tasks at present. */
  int firstSeat() {
    return isOverdue() ? 0 : firstSeat;
  }

  boolean hasTaskFor(int seat) {
    return seat >= firstSeat ? !isEmpty() : isOverdue();
  }

  @Nullable Task poll(int seat) {
    Task signal = hasTaskFor(seat) ? signals.poll() : null;
    if (signal != null) {
      noteSignalAt(System.nanoTime());
      return signal;
    }
    return seat >= firstSeat ? recovery.poll() : null;
  }

  /** Every seat reads this object between tasks, so it is written only now and then. */
  private void noteSignalAt(long now) {
    if (now - lastSignal > PRECISION_NANOS) {
      lastSignal = now;
    }
  }
}
