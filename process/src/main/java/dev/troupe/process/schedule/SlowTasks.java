package dev.troupe.process.schedule;

import java.util.Deque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
 *
 * <p>The watchdog takes no lock here. A lock can be promised to a virtual thread that has no
 * carrier, and only the watchdog could give it one.
 */
final class SlowTasks {
  /** Carriers are added one after another, however many cores there are. */
  private static final int MOST_STARTING = 2;

  /** The tasks of one kind. Only the thread that has taken it out of the line takes from it. */
  private static final class Lane {
    final Class<?> kind;

    /** There are fewer than processes, as in a run queue. */
    final Deque<Task> tasks = new ConcurrentLinkedDeque<>();

    final AtomicBoolean inLine = new AtomicBoolean();
    private boolean oldestNext;
    private long lastTaken = System.nanoTime();

    Lane(Class<?> kind) {
      this.kind = kind;
    }

    /** Even if handlers of this kind never end, the rest are not held back for ever. */
    @Nullable Task take() {
      long now = System.nanoTime();
      if (now - lastTaken < BusyCarriers.pauseBetweenStartsOf(kind)) {
        return null;
      }
      lastTaken = now;
      oldestNext = !oldestNext;
      return oldestNext ? tasks.pollFirst() : tasks.pollLast();
    }
  }

  private final Scheduler scheduler;
  private final Map<Class<?>, Lane> lanes = new ConcurrentHashMap<>();
  private final Queue<Lane> line = new ConcurrentLinkedQueue<>();
  private final AtomicInteger starting = new AtomicInteger();

  SlowTasks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(Task task) {
    scheduler.onBusy();
    Lane lane = lanes.get(task.kind());
    lane = lane != null ? lane : lanes.computeIfAbsent(task.kind(), Lane::new);
    lane.tasks.addLast(task);
    lineUp(lane);
    startMore();
  }

  /** One of the threads has got a carrier. */
  void onRunning() {
    starting.decrementAndGet();
    startMore();
  }

  /** The watchdog calls this too, for the kinds that were held back. */
  void startMore() {
    int untried = lanes.size();
    for (Lane lane;
        untried > 0 && starting.get() < MOST_STARTING && (lane = line.poll()) != null; ) {
      Task next = lane.take();
      if (next != null) {
        starting.incrementAndGet();
      }
      lane.inLine.set(false);
      lineUp(lane);
      if (next != null) {
        new Worker(scheduler, next).start();
      }
      untried = next != null ? lanes.size() : untried - 1;
    }
  }

  private void lineUp(Lane lane) {
    if (!lane.tasks.isEmpty() && lane.inLine.compareAndSet(false, true)) {
      line.add(lane);
    }
  }
}
