package dev.troupe.process.schedule;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The signals and the recovery that wait for a worker. A worker runs them when it has no live task,
 * and otherwise for their {@linkplain Shares share} of its time.
 *
 * <p>Invariant: only the upper half of the slots take them, which leaves cores free for live work
 * and for the network's thread, and they take no recovery while a signal waits. But tasks that have
 * kept coming for half a second are <em>overdue</em>, and every slot takes them. Overdue signals
 * get most of its time: a node is missed after 3 s, and its signals are promised within 5. Overdue
 * recovery gets from the lower slots only the time in which they would sleep, until it has had a
 * backlog for a second. The node is then short of CPU, and what live work loses by a larger share
 * it would lose anyway, for longer. So every slot gives it its share. After six seconds that grows
 * to three quarters, since live work alone would then fill the node.
 *
 * <p>While any queue has work that is <em>nearly late</em>, signals are overdue at once, and
 * recovery gets only idle time. Such work may stand among the live tasks, and one that is late
 * interrupts all of the node's subscribers.
 *
 * <p>A process is in each queue at most once, which bounds them.
 */
final class DeferredTasks {
  /** A calm node has a few at a time, from clients that come and go. */
  private static final int BACKLOG = 512;

  private static final long PRESSING_AFTER_NANOS = 1_000_000_000;
  private static final long BETWEEN_BACKLOGS_NANOS = 200_000_000;

  private static final long STARVED_AFTER_NANOS = 6_000_000_000L;

  /** A crowd that is let in by slices leaves shorter gaps. */
  private static final long BETWEEN_CROWDS_NANOS = 1_000_000_000;

  /** On a node that is full, its slices are large and far apart. */
  private static final long BETWEEN_STARVED_CROWDS_NANOS = 3_000_000_000L;

  /** Overdue signals leave live work an eighth of the time. */
  static final int OVERDUE_TO_LIVE = 7;

  private static final int STARVED_TO_LIVE = 3;

  /** Work that has been owed for so long is nearly late. A dead node's signals begin there. */
  private static final long NEARLY_LATE_NANOS = 2_500_000_000L;

  /** By then it is late. One slow peer's mail is always old, and must not stop recovery. */
  private static final long LONGEST_RUSH_NANOS = 1_500_000_000;

  private static final long BETWEEN_RUSHES_NANOS = 6_000_000_000L;

  private final Waves signals = new Waves();
  private final Waves recovery = new Waves();
  private final int firstSlot;

  // The watchdog writes these five.
  private long backlogSeenAt = System.nanoTime() - BETWEEN_CROWDS_NANOS;
  private long backlogBegan;
  private long crowdBegan;
  private volatile boolean isPressing;
  private volatile boolean isStarved;

  // The thread that looks at the backlog writes these two.
  private long rushBegan = System.nanoTime() - BETWEEN_RUSHES_NANOS;
  private volatile boolean isInARush;

  DeferredTasks(int slots) {
    firstSlot = slots - Math.max(1, slots / 2);
  }

  void addSignal(Task task) {
    signals.add(task);
  }

  void addRecovery(Task task) {
    recovery.add(task);
  }

  boolean isEmpty() {
    return signals.isEmpty() && recovery.isEmpty();
  }

  void forEachSignal(Consumer<Task> action) {
    signals.tasks.forEach(action);
  }

  /** Whether so many wait that the node is in a recovery, and short of CPU. */
  boolean hasBacklog() {
    return signals.size.sum() + recovery.size.sum() >= BACKLOG;
  }

  /** For the watchdog, in each tick. Returns whether a crowd waits, and is not yet starved. */
  boolean onLook(long now) {
    boolean goesOn = now - backlogSeenAt < BETWEEN_BACKLOGS_NANOS;
    boolean isOfOneCrowd =
        now - backlogSeenAt < (isStarved ? BETWEEN_STARVED_CROWDS_NANOS : BETWEEN_CROWDS_NANOS);
    if (hasBacklog()) {
      crowdBegan = isOfOneCrowd ? crowdBegan : now;
      backlogBegan = goesOn ? backlogBegan : now;
      backlogSeenAt = now;
    }
    if (isStarved != (isOfOneCrowd && now - crowdBegan > STARVED_AFTER_NANOS)) {
      isStarved = !isStarved;
    }
    if (isPressing != (isStarved || (goesOn && now - backlogBegan > PRESSING_AFTER_NANOS))) {
      isPressing = !isPressing;
    }
    return isOfOneCrowd && !isStarved;
  }

  /** For the {@link Backlog}: the oldest work in any queue has been owed for {@code age}. */
  void onOldest(long age, long now) {
    boolean isNearlyLate = age >= NEARLY_LATE_NANOS;
    if (isNearlyLate && now - rushBegan >= BETWEEN_RUSHES_NANOS) {
      rushBegan = now;
    }
    if (isInARush != (isNearlyLate && now - rushBegan < LONGEST_RUSH_NANOS)) {
      isInARush = !isInARush;
    }
  }

  /** How many times as long as live work these tasks get, on a slot that takes them. */
  int timesLive() {
    return isOverdue() ? OVERDUE_TO_LIVE : isStarved ? STARVED_TO_LIVE : 1;
  }

  /** Whether signals are overdue. */
  boolean isOverdue() {
    return isInARush ? !signals.isEmpty() : signals.isOverdue();
  }

  /** The slots from this one on take these tasks at present. */
  int firstSlot() {
    return isPressing || isOverdue() || recovery.isOverdue() ? 0 : firstSlot;
  }

  /** Whether a task waits that has a claim to a share of the slot's time. */
  boolean hasTaskFor(int slot) {
    return takesRecovery(slot) ? !isEmpty() : isOverdue();
  }

  @Nullable Task poll(int slot) {
    Task signal = hasTaskFor(slot) ? signals.poll() : null;
    return signal == null && takesRecovery(slot) ? recovery.poll() : signal;
  }

  /** A task for a slot that has found no other on the whole node. */
  @Nullable Task pollInsteadOfSleeping() {
    return hasTaskInsteadOfSleeping() ? recovery.poll() : null;
  }

  boolean hasTaskInsteadOfSleeping() {
    return isInARush ? !recovery.isEmpty() : recovery.isOverdue();
  }

  private boolean takesRecovery(int slot) {
    return !isInARush && (slot >= firstSlot || isPressing);
  }

  /** A queue that knows since when its tasks have kept coming. */
  private static final class Waves {
    private static final long OVERDUE_NANOS = 500_000_000;

    /** A task that finds none waiting, and none added or taken for so long, begins a new wave. */
    private static final long BETWEEN_WAVES_NANOS = 50_000_000;

    private static final long PRECISION_NANOS = 1_000_000;

    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final LongAdder size = new LongAdder();
    private volatile long waveBegan = System.nanoTime();
    private volatile long lastTask = waveBegan;

    void add(Task task) {
      long now = System.nanoTime();
      if (now - lastTask > BETWEEN_WAVES_NANOS && tasks.isEmpty()) {
        waveBegan = now;
      }
      noteTaskAt(now);
      size.increment();
      tasks.add(task);
    }

    @Nullable Task poll() {
      Task task = tasks.poll();
      if (task != null) {
        size.decrement();
        noteTaskAt(System.nanoTime());
      }
      return task;
    }

    boolean isEmpty() {
      return tasks.isEmpty();
    }

    boolean isOverdue() {
      return !tasks.isEmpty() && System.nanoTime() - waveBegan > OVERDUE_NANOS;
    }

    /** Every slot reads this object between tasks, so it is written only now and then. */
    private void noteTaskAt(long now) {
      if (now - lastTask > PRECISION_NANOS) {
        lastTask = now;
      }
    }
  }
}
