package dev.troupe.process.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a thread of its own to each task that is likely to block or spin.
 *
 * <p>Invariant: only a few of those threads are waiting for their first carrier at any time. The
 * JVM has one queue for all virtual threads, and a seated worker must not wait in it behind a
 * thousand that spin. So each thread that gets going starts the next.
 *
 * <p>A quick task may be here by mistake, because it came among slow ones. So that it need not wait
 * for them all, the {@linkplain Task#kind kinds} of task take turns, and within a kind the oldest
 * and the newest do.
 */
final class SlowTasks {
  private static final long LONGEST_HOLD_NANOS = 1_000_000_000;

  private static final class Lane {
    /** There are fewer than processes, as in a run queue. */
    final Deque<Task> tasks = new ArrayDeque<>();

    private boolean oldestNext;
    private long lastTaken = System.nanoTime();

    Task take() {
      Task next = oldestNext ? tasks.removeFirst() : tasks.removeLast();
      oldestNext = !oldestNext;
      lastTaken = System.nanoTime();
      return next;
    }

    /** Handlers that never end must not keep the rest of their kind waiting for ever. */
    boolean isOverdue() {
      return System.nanoTime() - lastTaken > LONGEST_HOLD_NANOS;
    }
  }

  private final Scheduler scheduler;
  private final int mostStarting;
  private final SequencedMap<Class<?>, Lane> lanes = new LinkedHashMap<>();
  private int starting;

  SlowTasks(Scheduler scheduler, int mostStarting) {
    this.scheduler = scheduler;
    this.mostStarting = mostStarting;
  }

  void add(Task task) {
    scheduler.onBusy();
    synchronized (this) {
      lanes.computeIfAbsent(task.kind(), _ -> new Lane()).tasks.addLast(task);
    }
    startMore();
  }

  /** One of the threads has got a carrier. */
  void onRunning() {
    synchronized (this) {
      starting--;
    }
    startMore();
  }

  /** The watchdog calls this too, for the kinds that were held back. */
  void startMore() {
    for (Task next; (next = takeNext()) != null; ) {
      new Worker(scheduler, next).start();
    }
  }

  private synchronized @Nullable Task takeNext() {
    for (int untried = lanes.size(); untried > 0 && starting < mostStarting; untried--) {
      var first = lanes.pollFirstEntry();
      Lane lane = first.getValue();
      boolean held = BusyCarriers.hasEnoughOf(first.getKey()) && !lane.isOverdue();
      Task next = held ? null : lane.take();
      if (!lane.tasks.isEmpty()) {
        lanes.putLast(first.getKey(), lane);
      }
      if (next != null) {
        starting++;
        return next;
      }
    }
    return null;
  }
}
