package dev.troupe.process.schedule;

import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/**
 * Looks at the workers while any is awake: every millisecond, or every fourth while nothing is
 * amiss. It detaches those stuck in one task, wakes help for those with a queue, and sees to it
 * that there are carrier threads for all.
 */
final class Watchdog {
  private static final long TICK_NANOS = 1_000_000;

  /** With only detached workers left there is less to watch: just that they get carriers. */
  private static final long DOZE_NANOS = 20_000_000;

  /** A look costs a wake-up, which at every tick comes to 3% of a core. */
  private static final int TICKS_BETWEEN_CALM_LOOKS = 4;

  private static final int LOOKS_UNTIL_CALM = 8;
  private static final int QUIET_TICKS_BEFORE_REST = 16;

  /**
   * A blocked task loses its slot as soon as it is seen. One that runs, or waits for a monitor,
   * gets longer: the machine may merely be busy. Meanwhile other workers steal from its queue.
   */
  private static final int TICKS_TO_CALL_IT_SPINNING = 10;

  static final long SPINNING_NANOS = TICKS_TO_CALL_IT_SPINNING * TICK_NANOS;

  /** A worker that gets through more is not worth asking the kernel about. A task is two steps. */
  private static final int STEPS_OF_A_SLOW_TICK = 20;

  /**
   * For so long after a worker has lacked a core, only a find makes it hurry. More looks would take
   * more of the cores from the workers.
   */
  private static final int LOOKS_SHORT_OF_CORES = 50;

  /** Meanwhile all workers crawl, so the kernel is not asked about them at each look. */
  private static final int LOOKS_BETWEEN_QUESTIONS = 4;

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final Scheduler scheduler;
  private boolean areCompilersAside;
  private final Thread thread;
  private volatile boolean resting;
  private boolean hasFoundOneBlocked;

  Watchdog(Scheduler scheduler, String name) {
    this.scheduler = scheduler;
    this.thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((_, cause) -> scheduler.fail(cause))
            .unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  void wake() {
    if (resting) {
      resting = false;
      LockSupport.unpark(thread);
    }
  }

  /**
   * It outlives a full heap, so that the signals of the process that filled it can still go out.
   */
  private void run() {
    while (!scheduler.isClosed()) {
      try {
        refillSlots();
        try (var carriers = new Carriers()) {
          watch(carriers);
        }
      } catch (Error broken) { // A full heap also shows as a class that could not be linked.
        scheduler.fail(broken);
        scheduler.kept.forbid();
        LockSupport.parkNanos(this, DOZE_NANOS);
      }
    }
  }

  private void watchRecovery(long now) {
    if (scheduler.deferred.onLook(now) != areCompilersAside) {
      areCompilersAside = !areCompilersAside;
      ThreadPriorities.setCompilersAside(areCompilersAside, now);
    }
  }

  private void watch(Carriers carriers) {
    var slots = new SlotWatch[scheduler.slotCount()];
    Arrays.setAll(slots, _ -> new SlotWatch());
    int looksUntilEnoughCores = 0;
    int quietTicks = 0;
    int looksUntilCalm = 0;
    for (long look = 0; !scheduler.isClosed(); look++) {
      int ticks = looksUntilCalm > 0 ? 1 : TICKS_BETWEEN_CALM_LOOKS;
      LockSupport.parkNanos(this, ticks * TICK_NANOS);
      refillSlots();
      boolean worked = scheduler.awake() > 0;
      watchRecovery(System.nanoTime());
      scheduler.load.onLook(scheduler.awake(), ticks);
      boolean heldUp = false;
      boolean amiss = false;
      // Among handlers that take the cores themselves, the next such one lacks a core too.
      boolean amongCrowd = scheduler.unaccounted() > CORES;
      boolean shortOfCores = CORES == 1 || (looksUntilEnoughCores > 0 && !amongCrowd);
      boolean mayAsk = !shortOfCores || ticks == 1 || look % LOOKS_BETWEEN_QUESTIONS == 0;
      looksUntilEnoughCores = Math.max(0, looksUntilEnoughCores - 1);
      for (int slot = 0; slot < slots.length; slot++) {
        Worker worker = scheduler.workerAt(slot);
        long step = worker.step();
        SlotWatch seen = slots[slot];
        worked |= seen.stepsUntil(step) != 0;
        boolean crawls = seen.stepsUntil(step) <= (long) ticks * STEPS_OF_A_SLOW_TICK;
        seen.look(step, () -> amongCrowd ? 0 : worker.cpuNanos());
        heldUp |= seen.stuckLooks() > 0 && worker.queue.size() > 0;
        boolean isAwaited = worker.queue.size() > 0 || scheduler.hasUnclaimedLiveTasks();
        amiss |= seen.stuckLooks() > 0 || (crawls && step % 2 == 1 && isAwaited);
        if (inspect(worker, step, seen.stuckLooks(), crawls, mayAsk, carriers)) {
          seen.startAt(0);
        } else if (seen.lacksCore()) {
          looksUntilEnoughCores = LOOKS_SHORT_OF_CORES;
        }
      }
      if (heldUp != scheduler.heldUp) {
        scheduler.heldUp = heldUp;
      }
      if (scheduler.hasUnclaimedLiveTasks()) {
        scheduler.wakeOne();
      }
      if (!scheduler.deferred.isEmpty()) {
        scheduler.wakeForDeferred();
      }
      scheduler.loops.inspect();
      scheduler.suspects.forgetOld();
      if (scheduler.unaccounted() > 0) {
        scheduler.slowTasks.startMore();
      }
      int seated = scheduler.awake() + scheduler.loops.keptCarriers() + scheduler.kept.count();
      boolean starved = carriers.adjust(scheduler.progress(), scheduler.unaccounted(), seated);
      scheduler.kept.onLook(
          !(starved && Carriers.areAllTaken())
              && scheduler.unaccounted() <= Carriers.SPARE
              && !BusyCarriers.isWatching()
              && scheduler.failure() == null);
      quietTicks = worked || starved ? 0 : quietTicks + ticks;
      boolean hurries = shortOfCores ? hasFoundOneBlocked : amiss || starved || hasUnusualWork();
      hasFoundOneBlocked = false;
      looksUntilCalm = hurries ? LOOKS_UNTIL_CALM : Math.max(0, looksUntilCalm - 1);
      if (quietTicks >= QUIET_TICKS_BEFORE_REST) {
        scheduler.load.onRest();
        scheduler.kept.forbid();
        quietTicks = rest() ? 0 : QUIET_TICKS_BEFORE_REST;
      }
    }
    if (areCompilersAside) {
      ThreadPriorities.setCompilersAside(false, System.nanoTime());
    }
  }

  private boolean hasUnusualWork() {
    return scheduler.unaccounted() > 0
        || !scheduler.suspects.isEmpty()
        || !scheduler.deferred.isEmpty();
  }

  /** A full heap can leave a slot empty. It would count as awake, so nobody else would be woken. */
  private void refillSlots() {
    for (int slot = 0; scheduler.failure() != null && slot < scheduler.slotCount(); slot++) {
      Worker worker = scheduler.workerAt(slot);
      if (worker.isTerminated() && scheduler.workerAt(slot) == worker) {
        worker.wake();
        scheduler.replace(worker);
      }
    }
  }

  /** Returns whether the worker was found stuck. */
  private boolean inspect(
      Worker worker, long step, int stuckTicks, boolean crawls, boolean mayAsk, Carriers carriers) {
    if (worker.isInRound()) {
      if (stuckTicks >= TICKS_TO_CALL_IT_SPINNING) {
        worker.detachFromRound(step);
        return true;
      }
    } else if (detachIfStuck(worker, step, stuckTicks, crawls, mayAsk, carriers)) {
      return true;
    }
    if (worker.queue.size() > 0) {
      scheduler.wakeOne();
    }
    return false;
  }

  private boolean detachIfStuck(
      Worker worker, long step, int stuckTicks, boolean crawls, boolean mayAsk, Carriers carriers) {
    boolean blocked =
        step % 2 == 1
            && !worker.isAtBriefLock()
            && (worker.isParked() || (crawls && mayAsk && worker.waitsInNativeCode()));
    hasFoundOneBlocked |= blocked;
    if (blocked || stuckTicks >= TICKS_TO_CALL_IT_SPINNING) {
      if (worker.taskAt(step) instanceof Task slow) {
        // First, since the successor is about to take the next of that kind.
        scheduler.suspects.onFind(slow.kind(), worker, blocked, carriers.haveCrowd());
        worker.detachAsSlow(step);
      }
      return true;
    }
    if (crawls) {
      worker.queueWhatIsAside();
    }
    return false;
  }

  /** Returns whether new work ended the rest. */
  private boolean rest() {
    resting = true;
    if (scheduler.awake() == 0 && !scheduler.isClosed()) {
      if (scheduler.unaccounted() > 0
          || BusyCarriers.isWatching()
          || !scheduler.suspects.isEmpty()) {
        LockSupport.parkNanos(this, DOZE_NANOS);
      } else {
        LockSupport.park(this);
      }
    }
    boolean woken = !resting;
    resting = false;
    return woken;
  }
}
