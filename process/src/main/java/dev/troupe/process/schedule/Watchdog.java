package dev.troupe.process.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;

/**
 * Looks at the workers every millisecond while any is awake. It detaches those stuck in one task,
 * wakes help for those with a queue, and sees to it that there are carrier threads for all.
 */
final class Watchdog {
  private static final long TICK_NANOS = 1_000_000;

  /** With only detached workers left there is less to watch: just that they get carriers. */
  private static final long DOZE_NANOS = 20_000_000;

  private static final int QUIET_TICKS_BEFORE_REST = 16;

  /**
   * A task that runs, or waits for a monitor, gets longer than a parked one: the machine may merely
   * be busy. Meanwhile other workers steal from its queue.
   */
  private static final int TICKS_TO_CALL_IT_SPINNING = 10;

  private static final int REMEMBERED_FINDS = 10;
  private static final int MOST_SUSPECTS = (1 << REMEMBERED_FINDS) - 1;
  private static final long REMEMBERED_NANOS = 200_000_000;

  private record Find(Worker worker, long time) {}

  private final Scheduler scheduler;
  private final Thread thread;
  private final Deque<Find> finds = new ArrayDeque<>();
  private volatile boolean resting;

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
        refillSeats();
        try (var carriers = new Carriers()) {
          watch(carriers);
        }
      } catch (Error broken) { // A full heap also shows as a class that could not be linked.
        scheduler.fail(broken);
        LockSupport.parkNanos(this, DOZE_NANOS);
      }
    }
  }

  private void watch(Carriers carriers) {
    long[] steps = new long[scheduler.seatCount()];
    int[] stuckTicks = new int[steps.length];
    int quietTicks = 0;
    while (!scheduler.isClosed()) {
      LockSupport.parkNanos(this, TICK_NANOS);
      refillSeats();
      boolean worked = scheduler.awake() > 0;
      boolean heldUp = false;
      for (int seat = 0; seat < steps.length; seat++) {
        Worker worker = scheduler.workerAt(seat);
        long step = worker.step();
        worked |= step != steps[seat];
        stuckTicks[seat] = step == steps[seat] && step % 2 == 1 ? stuckTicks[seat] + 1 : 0;
        steps[seat] = step;
        heldUp |= stuckTicks[seat] > 0 && worker.queue.size() > 0;
        if (inspect(worker, step, stuckTicks[seat], carriers)) {
          steps[seat] = 0;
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
      if (scheduler.unaccounted() > 0) {
        scheduler.slowTasks.startMore();
      }
      boolean starved = carriers.adjust(scheduler.progress(), scheduler.unaccounted());
      quietTicks = worked || starved ? 0 : quietTicks + 1;
      if (quietTicks >= QUIET_TICKS_BEFORE_REST) {
        quietTicks = rest() ? 0 : QUIET_TICKS_BEFORE_REST;
      }
    }
  }

  /** A full heap can leave a seat empty. It would count as awake, so nobody else would be woken. */
  private void refillSeats() {
    for (int seat = 0; scheduler.failure() != null && seat < scheduler.seatCount(); seat++) {
      Worker worker = scheduler.workerAt(seat);
      if (worker.isTerminated() && scheduler.workerAt(seat) == worker) {
        worker.wake();
        scheduler.replace(worker, 0);
      }
    }
  }

  /** Returns whether the worker was found stuck. */
  private boolean inspect(Worker worker, long step, int stuckTicks, Carriers carriers) {
    if (stuckTicks >= TICKS_TO_CALL_IT_SPINNING || (stuckTicks > 0 && worker.isParked())) {
      worker.detachAsSlow(step, carriers.haveCrowd() ? MOST_SUSPECTS : suspectsAfter(worker));
      return true;
    }
    if (worker.queue.size() > 0) {
      scheduler.wakeOne();
    }
    return false;
  }

  /**
   * Slow tasks come in crowds, and finding each costs a seat a tick or more. So every recent find
   * that is still stuck doubles the number of tasks that get a thread without being tried first. A
   * task that was only short of a core ends at once, and soon counts no more.
   */
  private int suspectsAfter(Worker stuck) {
    long now = System.nanoTime();
    finds.removeIf(find -> find.worker().hasEnded() || now - find.time() > REMEMBERED_NANOS);
    int suspects = (1 << finds.size()) - 1;
    if (finds.size() == REMEMBERED_FINDS) {
      finds.removeFirst();
    }
    finds.addLast(new Find(stuck, now));
    return suspects;
  }

  /** Returns whether new work ended the rest. */
  private boolean rest() {
    resting = true;
    if (scheduler.awake() == 0 && !scheduler.isClosed()) {
      if (scheduler.unaccounted() > 0 || BusyCarriers.isWatching()) {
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
