package dev.troupe.process.schedule;

import java.util.Deque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a thread of its own to each task that is likely to block or spin.
 *
 * <p>Invariant: only a few of those threads are waiting for their first carrier at any time. The
 * JVM has one queue for all virtual threads, and a seated worker must not wait in it behind a
 * thousand that spin. So each thread that gets going starts the next.
 *
 * <p>A quick task may be here by mistake, because it came among slow ones. So that it need not wait
 * for them all, each {@linkplain Task#kind kind} and {@linkplain Task#subject subject} has a lane,
 * the lanes take turns, and within a lane the oldest and the newest do.
 *
 * <p>While a crowd of one kind is busy, its lanes are braked: after each start there is a pause,
 * unless that task ends or parks first. So only the tasks that join the crowd cost any time.
 *
 * <p>The watchdog takes no lock here. A lock can be promised to a virtual thread that has no
 * carrier, and only the watchdog could give it one.
 */
final class SlowTasks {
  /** Carriers are added one after another, however many cores there are. */
  private static final int MOST_STARTING = 2;

  /** A record's own methods are linked at their first call, which is too late among a crowd. */
  private record Sort(Class<?> kind, Class<?> subject) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Sort that && kind == that.kind && subject == that.subject;
    }

    @Override
    public int hashCode() {
      return 31 * kind.hashCode() + subject.hashCode();
    }
  }

  private record Entry(Task task, long added) {}

  /** The last start from one end of a lane. */
  private record Start(Worker worker, long time) {
    boolean holdsBack(long now, long pause) {
      return now - time < pause && runs();
    }

    boolean runs() {
      return !worker.isDone() && !worker.isParked();
    }
  }

  /** The tasks of one sort. Only the thread that has taken it out of the line takes from it. */
  private final class Lane {
    final Class<?> kind;

    /** There are fewer than processes, as in a run queue. */
    final Deque<Entry> tasks = new ConcurrentLinkedDeque<>();

    final AtomicBoolean inLine = new AtomicBoolean();
    private @Nullable Start inTurn;
    private @Nullable Start ofNewcomer;
    private boolean fromOldest;
    private long changedEnds = System.nanoTime();

    /** When a newcomer last began that went on to join the crowd. */
    private long lastJoined = System.nanoTime();

    Lane(Class<?> kind) {
      this.kind = kind;
    }

    /** Even if handlers of this kind never end, the rest are not held back for ever. */
    @Nullable Worker take() {
      long now = System.nanoTime();
      long pause = BusyCarriers.pauseBetweenStartsOf(kind);
      if (inTurn != null && inTurn.holdsBack(now, pause)) {
        return takeNewcomer(now, pause);
      }
      if (now - changedEnds >= pause) {
        fromOldest = !fromOldest;
        changedEnds = now;
      }
      inTurn = start(fromOldest ? tasks.pollFirst() : tasks.pollLast(), now);
      return inTurn == null ? null : inTurn.worker();
    }

    /** One that has come after the crowd is probably no part of it, and has a brake of its own. */
    private @Nullable Worker takeNewcomer(long now, long pause) {
      if (ofNewcomer != null) {
        if (ofNewcomer.holdsBack(now, pause)) {
          return null;
        }
        lastJoined = ofNewcomer.runs() ? ofNewcomer.time() : lastJoined;
      }
      Entry newest = tasks.peekLast();
      ofNewcomer =
          newest != null && newest.added() - lastJoined > 0 ? start(tasks.pollLast(), now) : null;
      return ofNewcomer == null ? null : ofNewcomer.worker();
    }

    private @Nullable Start start(@Nullable Entry entry, long now) {
      return entry == null ? null : new Start(new Worker(scheduler, entry.task()), now);
    }
  }

  private final Scheduler scheduler;
  private final Map<Sort, Lane> lanes = new ConcurrentHashMap<>();
  private final Queue<Lane> line = new ConcurrentLinkedQueue<>();
  private final AtomicInteger starting = new AtomicInteger();

  SlowTasks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(Task task) {
    scheduler.onBusy();
    var sort = new Sort(task.kind(), task.subject());
    Lane lane = lanes.get(sort);
    lane = lane != null ? lane : lanes.computeIfAbsent(sort, _ -> new Lane(sort.kind()));
    lane.tasks.addLast(new Entry(task, System.nanoTime()));
    lineUp(lane);
    startMore();
  }

  void forEach(Consumer<Task> action) {
    lanes.values().forEach(lane -> lane.tasks.forEach(entry -> action.accept(entry.task())));
  }

  /** Those that are held back on purpose, since a crowd of their kind is busy. */
  void forEachBraked(Consumer<Task> action) {
    for (Lane lane : lanes.values()) {
      if (BusyCarriers.pauseBetweenStartsOf(lane.kind) > 0) {
        lane.tasks.forEach(entry -> action.accept(entry.task()));
      }
    }
  }

  /** One of the threads has got a carrier. */
  void onRunning() {
    starting.decrementAndGet();
    startMore();
  }

  /**
   * The watchdog calls this too, and so does each task that ends, for the lanes that are braked.
   */
  void startMore() {
    int untried = lanes.size();
    for (Lane lane;
        untried > 0 && starting.get() < MOST_STARTING && (lane = line.poll()) != null; ) {
      Worker next = lane.take();
      if (next != null) {
        starting.incrementAndGet();
      }
      lane.inLine.set(false);
      lineUp(lane);
      if (next != null) {
        next.start();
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
