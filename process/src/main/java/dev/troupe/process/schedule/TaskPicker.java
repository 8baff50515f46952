package dev.troupe.process.schedule;

import dev.troupe.process.schedule.Shares.Source;
import org.jspecify.annotations.Nullable;

/** Finds one worker's next task, by its slot's {@link Shares}. Only that worker calls it. */
final class TaskPicker {
  /** Waking a thread costs as much as dozens of tasks, so a shorter queue is not shared. */
  static final int WORTH_SHARING = 64;

  private static final int ARRIVALS_WHEN_FREE = 12;

  /** It takes a system call, and a worker seldom changes its carrier without sleeping. */
  private static final long BETWEEN_NOTES_NANOS = 400_000;

  private final Worker worker;
  private final Scheduler scheduler;
  private final int slot;
  private final RunQueue queue;
  private final Shares shares;
  private boolean inBatch;
  private long carrierNotedAt = System.nanoTime() - BETWEEN_NOTES_NANOS;

  TaskPicker(Worker worker, Shares shares) {
    this.worker = worker;
    this.scheduler = worker.scheduler;
    this.slot = worker.slot;
    this.queue = worker.queue;
    this.shares = shares;
  }

  /** Whether the last task is a batch whose turns are left with the {@link FanOuts}. */
  boolean isInBatch() {
    return inBatch;
  }

  /** Null if there is nothing to do. */
  @Nullable Task next(long now) {
    inBatch = false;
    if (shares.isStintOver(now)) {
      noteCarrierIfDue(now);
      scheduler.evenOut(worker);
      if (scheduler.heldUp && queue.size() == 0) {
        steal();
      }
      turn(now);
    }
    Task next = take(shares.serving());
    if (next == null && shares.serving() != Source.OWN) {
      turn(now);
      next = take(shares.serving());
    }
    return next != null ? next : takeAny();
  }

  void noteCarrierIfDue(long now) {
    if (now - carrierNotedAt >= BETWEEN_NOTES_NANOS) {
      carrierNotedAt = now;
      worker.noteCarrier();
    }
  }

  private void turn(long now) {
    int waiting =
        (queue.size() > 0 ? Source.OWN.bit : 0)
            | (scheduler.urgent.isEmpty() ? 0 : Source.URGENT.bit)
            | (scheduler.arrivals.isEmpty() ? 0 : Source.ARRIVALS.bit)
            | (scheduler.fanOuts.isEmpty() ? 0 : Source.FAN_OUTS.bit)
            | (scheduler.deferred.hasTaskFor(slot) ? Source.DEFERRED.bit : 0);
    shares.turn(now, waiting, scheduler.deferred.timesLive());
    if (shares.serving() == Source.ARRIVALS) {
      shareIfWorthIt();
    }
  }

  private @Nullable Task take(Source source) {
    return switch (source) {
      case URGENT -> scheduler.urgent.poll();
      case OWN -> queue.poll();
      case ARRIVALS -> scheduler.arrivals.poll(queue);
      case FAN_OUTS -> takeTurnOrBatch();
      case DEFERRED -> scheduler.deferred.poll(slot);
    };
  }

  private @Nullable Task takeTurnOrBatch() {
    Task next = scheduler.fanOuts.pollTurn();
    if (next == null) {
      next = scheduler.fanOuts.pollBatch();
      inBatch = next != null && queue.size() > 0;
    }
    return next;
  }

  /** The source whose stint it is has run dry, so the rest of that goes to whoever has tasks. */
  private @Nullable Task takeAny() {
    do {
      Task next = queue.poll();
      next = next != null ? next : scheduler.urgent.poll();
      while (next == null && findLiveTasks()) {
        shareIfWorthIt();
        next = queue.poll();
      }
      if (next == null && scheduler.deferred.hasTaskFor(slot)) {
        turn(System.nanoTime()); // So that the time is not held against live work.
        next = scheduler.deferred.poll(slot);
      }
      if (next != null) {
        return next;
      }
    } while (steal());
    return scheduler.deferred.pollInsteadOfSleeping();
  }

  private boolean findLiveTasks() {
    return scheduler.arrivals.moveTo(queue, ARRIVALS_WHEN_FREE)
        || (scheduler.heldUp && scheduler.stealFor(worker))
        || takeFanOut();
  }

  private boolean steal() {
    boolean stole = scheduler.stealFor(worker);
    if (stole) {
      shareIfWorthIt();
    }
    return stole;
  }

  private boolean takeFanOut() {
    Task next = scheduler.fanOuts.pollTurn();
    next = next != null ? next : scheduler.fanOuts.pollBatch();
    if (next != null) {
      queue.add(next);
    }
    return next != null;
  }

  void shareIfWorthIt() {
    if (queue.size() + scheduler.arrivals.size() >= WORTH_SHARING) {
      scheduler.wakeOne();
    }
  }
}
