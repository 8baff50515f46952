package dev.troupe.process.schedule;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * Finds the oldest {@linkplain WorkDate dated} work in a scheduler's queues, and needs no worker
 * for that. Nothing is counted as work passes, so nothing can leak, and a look costs in proportion
 * to what waits. A task that is running, or moving between two queues, shows at a later look. For
 * one thread.
 *
 * <p>Time in a braked lane of {@link SlowTasks} does not count: handlers that compute wait there so
 * that all others are served on time. But on a starved node quick handlers can look like a crowd
 * too, so there it counts in full.
 */
public final class Backlog {
  /**
   * In nanoseconds.
   *
   * @param waited the longest that any work has waited on this node
   * @param age the longest that any has been owed, with its way here
   * @param share the part of its workers' cores that the JVM has had while work has been waiting,
   *     or 1 if that has not been for long
   */
  public record Oldest(long waited, long age, double share) {}

  /** With a smaller {@linkplain Oldest#share share} of its cores, a node is starved. */
  public static final double AMPLE_SHARE = 0.3;

  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** While work waits so long, the workers would use all cores that they could get. */
  private static final long BUSY_NANOS = 250_000_000;

  /** So one pause of the JVM is not taken for a lack of cores. */
  private static final int LOOKS_UNTIL_KNOWN = 3;

  /** It stands among what comes from outside, for the timers and callbacks that have no date. */
  private static final class Probe implements Task {
    private volatile int date;

    @Override
    public void run(TaskThread worker) {
      date = WorkDate.NONE;
    }

    @Override
    public int owedSince() {
      return date;
    }
  }

  private final Scheduler scheduler;
  private final Probe probe = new Probe();
  private final LongSupplier cpuTime;
  private long now = System.nanoTime();
  private boolean hasBraked;
  private double share = 1;
  private long waited;
  private long age;
  private int busyLooks;
  private long busySince;
  private long cpuThen;

  /** It does nothing between its looks. */
  public Backlog(Scheduler scheduler) {
    this(scheduler, SYSTEM::getProcessCpuTime);
  }

  /** With another source of the JVM's CPU time, in nanoseconds. */
  Backlog(Scheduler scheduler, LongSupplier cpuTime) {
    this.scheduler = scheduler;
    this.cpuTime = cpuTime;
  }

  /** Looks at all that waits now, but for recovery, which has no deadline. */
  public Oldest look() {
    long before = now;
    now = System.nanoTime();
    hasBraked = false;
    waited = 0;
    age = 0;
    if (probe.date == WorkDate.NONE && !scheduler.arrivals.isEmpty()) {
      probe.date = WorkDate.of(now);
      scheduler.submitFromOutside(probe);
    }
    // In the order in which tasks move.
    scheduler.urgent.forEach(this::note);
    scheduler.deferred.forEachSignal(this::note);
    scheduler.arrivals.forEach(this::note);
    scheduler.fanOuts.forEach(this::note);
    for (int slot = 0; slot < scheduler.slotCount(); slot++) {
      scheduler.workerAt(slot).queue.forEach(this::note);
    }
    scheduler.slowTasks.forEachBraked(task -> excuse(task, now - before));
    scheduler.slowTasks.forEach(this::note);
    share = measureShare();
    scheduler.deferred.onOldest(age, now);
    return new Oldest(waited, age, share);
  }

  /** The task keeps the excuse, or its whole wait would show as soon as it had left the lane. */
  private void excuse(Task braked, long nanos) {
    hasBraked = true;
    int date = braked.owedSince();
    if (date != WorkDate.NONE && share >= AMPLE_SHARE) {
      braked.excuseUntil(WorkDate.later(date, Math.min(nanos, WorkDate.waited(date, now))));
    }
  }

  private double measureShare() {
    boolean isBusy = hasBraked || waited >= BUSY_NANOS;
    busyLooks = isBusy ? Math.min(LOOKS_UNTIL_KNOWN, busyLooks + 1) : 0;
    if (busyLooks == 1) {
      busySince = now;
      cpuThen = cpuTime.getAsLong();
    }
    if (busyLooks < LOOKS_UNTIL_KNOWN || cpuThen < 0) {
      return 1;
    }
    int cores = Math.min(scheduler.slotCount(), Runtime.getRuntime().availableProcessors());
    return Math.min(1, (double) (cpuTime.getAsLong() - cpuThen) / cores / (now - busySince));
  }

  private void note(Task task) {
    int date = task.owedSince();
    waited = Math.max(waited, WorkDate.waited(date, now));
    age = Math.max(age, WorkDate.age(date, now));
  }
}
