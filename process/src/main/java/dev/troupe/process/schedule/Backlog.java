package dev.troupe.process.schedule;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Finds the oldest {@linkplain WorkDate dated} work in a scheduler's queues, and needs no worker
 * for that. Nothing is counted as work passes, so nothing can leak, and a look costs in proportion
 * to what waits. A task that is running, or moving between two queues, shows at a later look. For
 * one thread.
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
  private long now;
  private long waited;
  private long age;
  private int busyLooks;
  private long busySince;
  private long cpuThen;

  /** It does nothing between its looks. */
  public Backlog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Looks at all that waits now, but for recovery, which has no deadline. */
  public Oldest look() {
    now = System.nanoTime();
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
    scheduler.slowTasks.forEach(this::note);
    return new Oldest(waited, age, share());
  }

  private double share() {
    busyLooks = waited < BUSY_NANOS ? 0 : Math.min(LOOKS_UNTIL_KNOWN, busyLooks + 1);
    if (busyLooks == 1) {
      busySince = now;
      cpuThen = SYSTEM.getProcessCpuTime();
    }
    if (busyLooks < LOOKS_UNTIL_KNOWN || cpuThen < 0) {
      return 1;
    }
    int cores = Math.min(scheduler.slotCount(), Runtime.getRuntime().availableProcessors());
    return Math.min(1, (double) (SYSTEM.getProcessCpuTime() - cpuThen) / cores / (now - busySince));
  }

  private void note(Task task) {
    int date = task.owedSince();
    waited = Math.max(waited, WorkDate.waited(date, now));
    age = Math.max(age, WorkDate.age(date, now));
  }
}
