package dev.troupe.process.schedule;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A virtual thread that runs tasks from its queue for as long as it has a seat. Once detached it
 * finishes the task in hand and ends, so interrupting it can never hit another task.
 */
public final class Worker extends TaskThread {
  static final long DETACHED = -1;

  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final VarHandle STEP = Fields.handle(MethodHandles.lookup(), "step", long.class);
  private static final VarHandle ASLEEP =
      Fields.handle(MethodHandles.lookup(), "asleep", boolean.class);

  /** Waking a thread costs as much as dozens of tasks, so a shorter queue is not shared. */
  private static final int WORTH_SHARING = 64;

  private static final int TASKS_BETWEEN_ARRIVALS = 16;
  private static final int ARRIVALS_WHEN_BUSY = 2;
  private static final int ARRIVALS_WHEN_FREE = 12;
  private static final int TASKS_BETWEEN_COMPARISONS = 128;
  private static final int TASKS_BETWEEN_SHARES = 4;
  private static final long SLOW_NANOS = 1_000_000;

  final Scheduler scheduler;
  final int seat;
  final RunQueue queue;

  private final Thread thread;
  private final Share share = new Share();

  /** Odd inside a task and even between tasks, until it becomes {@link #DETACHED}. */
  private volatile long step;

  private volatile boolean asleep;
  private @Nullable Task task;
  private int number;

  /** Whether the last task was a deferred one, and when that was taken. */
  private boolean tookDeferred;

  private long tookDeferredAt;

  /** The first worker of a seat. */
  Worker(Scheduler scheduler, int seat) {
    this.scheduler = scheduler;
    this.seat = seat;
    this.queue = new RunQueue();
    this.thread = newServingThread(null, 0);
  }

  /** The successor of a detached worker. It first gives {@code suspects} tasks a thread each. */
  Worker(Worker detached, int suspects) {
    this.scheduler = detached.scheduler;
    this.seat = detached.seat;
    // A worker that was detached against its will may be in the middle of adding to its queue.
    boolean willing = detached.isCurrent();
    this.queue = willing ? detached.queue : new RunQueue();
    RunQueue inherited = willing ? null : detached.queue;
    this.thread = newServingThread(inherited, suspects);
  }

  /** A worker that is detached from the start, for one task. */
  Worker(Scheduler scheduler, Task only) {
    this.scheduler = scheduler;
    this.seat = 0;
    this.queue = scheduler.workerAt(seat).queue; // It never uses either.
    this.task = only;
    this.step = DETACHED;
    this.thread = newThread(() -> runAlone(only));
  }

  /** The worker that the calling thread is, if any. */
  public static @Nullable Worker current() {
    return TaskThread.current() instanceof Worker worker ? worker : null;
  }

  @Override
  public boolean isCurrent() {
    return thread == Thread.currentThread();
  }

  @Override
  public int number() {
    return number;
  }

  /** A number whose low bits tend to differ between the workers that run at the same time. */
  long stripe() {
    return step == DETACHED ? thread.threadId() : seat;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  protected void park(long nanos) {
    Wait.parkCaller(nanos);
  }

  @Override
  protected void unpark() {
    LockSupport.unpark(thread);
  }

  /** Hands the seat on, because the calling task is about to block. */
  @Override
  public void detach() {
    detachAt(step, 0);
  }

  @Override
  public boolean interrupt(Object victim) {
    long seen = step;
    if (runs(victim)) {
      detachAt(seen, 0);
    }
    if (step != DETACHED || !runs(victim)) {
      return false;
    }
    thread.interrupt();
    return true;
  }

  void start() {
    thread.start();
  }

  boolean takesDeferred() {
    return step != DETACHED && scheduler.deferred.hasTaskFor(seat);
  }

  long step() {
    return step;
  }

  boolean isParked() {
    Thread.State state = thread.getState();
    return state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
  }

  boolean hasEnded() {
    return !thread.isAlive();
  }

  /** Unlike {@link #hasEnded}, this is false for one that is about to start. */
  boolean isTerminated() {
    return thread.getState() == Thread.State.TERMINATED;
  }

  /** Detaches this worker if it is still inside the task that it ran at {@code seen}. */
  void detachAsSlow(long seen, int suspects) {
    Task slow = task;
    if (detachAt(seen, suspects) && slow != null) {
      slow.setSlow(true);
    }
  }

  /** Wakes this worker, and says whether it was asleep. */
  boolean wake() {
    boolean woken = asleep && endSleep();
    if (woken) {
      LockSupport.unpark(thread);
    }
    return woken;
  }

  boolean hasShortQueue() {
    return step != DETACHED && queue.size() < 2 * WORTH_SHARING;
  }

  /** Queues a task from this worker's own thread. */
  void submit(Task next) {
    if (step == DETACHED) {
      scheduler.submitFromOutside(next);
      return;
    }
    queue.add(next);
    if (step == DETACHED) {
      // The successor may have emptied the queue just before this task went in.
      for (Task left = queue.poll(); left != null; left = queue.poll()) {
        scheduler.submitFromOutside(left);
      }
    } else if (queue.size() % WORTH_SHARING == WORTH_SHARING - 1) {
      scheduler.wakeOne();
    }
  }

  private boolean runs(Object owner) {
    Task running = task;
    return running != null && running.owner() == owner;
  }

  /**
   * First workers and successors share this lambda. One that is first linked on a full heap fails
   * for good, and no seat could then be filled again.
   */
  private Thread newServingThread(@Nullable RunQueue inherited, int suspects) {
    return newThread(() -> serve(inherited, suspects));
  }

  private Thread newThread(Runnable body) {
    return scheduler.newThread(
        () -> {
          setCurrent(this);
          number = scheduler.roster.add(this);
          try {
            body.run();
          } finally {
            scheduler.roster.remove(number);
          }
        });
  }

  private boolean detachAt(long seen, int suspects) {
    if (seen == DETACHED || seen % 2 == 0) {
      return false;
    }
    scheduler.onBusy();
    if (!STEP.compareAndSet(this, seen, DETACHED)) {
      scheduler.onNotBusy();
      return false;
    }
    scheduler.replace(this, suspects);
    return true;
  }

  private void serve(@Nullable RunQueue inherited, int suspects) {
    while (inherited != null && queue.stealFrom(inherited)) {
      shareIfWorthIt();
    }
    int untried = suspects;
    for (long between = 0; !scheduler.isClosed(); ) {
      Task next = next(between / 2);
      if (next == null) {
        untried = 0;
        sleep();
      } else if (untried > 0 || next.isSlow()) {
        untried = Math.max(0, untried - 1);
        scheduler.slowTasks.add(next);
      } else {
        task = next;
        STEP.setRelease(this, between + 1);
        run(next);
        if (!STEP.compareAndSet(this, between + 1, between + 2)) {
          BusyCarriers.onTaskChange(next);
          scheduler.onDetachedRests();
          return;
        }
        between += 2;
        // An interrupt that a task left behind must not reach the next.
        Thread.interrupted();
      }
    }
  }

  private void runAlone(Task only) {
    scheduler.onProgress();
    scheduler.slowTasks.onRunning();
    long start = System.nanoTime();
    only.setSlow(true);
    run(only);
    only.setSlow(System.nanoTime() - start > SLOW_NANOS);
    BusyCarriers.onTaskChange(only);
    scheduler.onDetachedRests();
  }

  private void run(Task next) {
    BusyCarriers.onTaskChange(next);
    try {
      setRank(Rank.LIVE);
      next.run(this);
    } catch (OutOfMemoryError full) {
      scheduler.fail(full);
    } catch (Throwable bug) {
      LOG.error("The runtime failed in {}; please report this", next, bug);
    }
  }

  private @Nullable Task next(long tasksRun) {
    if (tasksRun % TASKS_BETWEEN_ARRIVALS == 0
        && scheduler.arrivals.moveTo(queue, ARRIVALS_WHEN_BUSY)) {
      shareIfWorthIt();
    }
    if (tasksRun % TASKS_BETWEEN_COMPARISONS == TASKS_BETWEEN_COMPARISONS - 1) {
      scheduler.evenOut(this, tasksRun / TASKS_BETWEEN_COMPARISONS);
      takeFanOut(); // Under full load these must still get their turn.
    }
    Task next = tookDeferred || tasksRun % TASKS_BETWEEN_SHARES == 0 ? takeDeferredIfDue() : null;
    return next != null ? next : takeAny();
  }

  private @Nullable Task takeAny() {
    do {
      Task next = queue.poll();
      while (next == null && findLiveTasks()) {
        shareIfWorthIt();
        next = queue.poll();
      }
      if (next == null && scheduler.deferred.hasTaskFor(seat)) {
        next = takeDeferred(System.nanoTime());
      }
      if (next != null) {
        return next;
      }
    } while (steal());
    return null;
  }

  private boolean findLiveTasks() {
    return scheduler.arrivals.moveTo(queue, ARRIVALS_WHEN_FREE)
        || (scheduler.heldUp && scheduler.stealFor(this))
        || takeFanOut();
  }

  private boolean steal() {
    boolean stole = scheduler.stealFor(this);
    if (stole) {
      shareIfWorthIt();
    }
    return stole;
  }

  private boolean takeFanOut() {
    Task batch = scheduler.fanOuts.poll();
    if (batch != null) {
      queue.add(batch);
    }
    return batch != null;
  }

  private @Nullable Task takeDeferredIfDue() {
    if (!tookDeferred && !scheduler.deferred.hasTaskFor(seat)) {
      return null;
    }
    long now = System.nanoTime();
    if (tookDeferred) {
      tookDeferred = false;
      share.charge(tookDeferredAt, now, scheduler.deferred.isOverdue());
    }
    return share.isDue(now) ? takeDeferred(now) : null;
  }

  private @Nullable Task takeDeferred(long now) {
    Task next = scheduler.deferred.poll(seat);
    if (next != null) {
      tookDeferred = true;
      tookDeferredAt = now;
    }
    return next;
  }

  private void shareIfWorthIt() {
    if (queue.size() + scheduler.arrivals.size() >= WORTH_SHARING) {
      scheduler.wakeOne();
    }
  }

  private boolean endSleep() {
    scheduler.onBusy();
    if (!ASLEEP.compareAndSet(this, true, false)) {
      scheduler.onNotBusy();
      return false;
    }
    scheduler.onAwake();
    return true;
  }

  private void sleep() {
    task = null;
    queue.shrink();
    scheduler.arrivals.shrink();
    scheduler.onAsleep();
    asleep = true;
    // Whoever submitted just now may have counted on this worker, or found nobody to wake.
    if (scheduler.hasUnclaimedLiveTasks() || scheduler.deferred.hasTaskFor(seat)) {
      endSleep();
    }
    while (asleep && !scheduler.isClosed()) {
      LockSupport.park(this);
      Thread.interrupted();
    }
  }
}
