package dev.troupe.process.schedule;

import static dev.troupe.process.schedule.TaskPicker.WORTH_SHARING;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A virtual thread that runs tasks from its queue for as long as it has a slot. Once detached it
 * finishes the task in hand and ends, so interrupting it can never hit another task.
 */
public final class Worker extends TaskThread {
  static final long DETACHED = -1;

  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final VarHandle STEP = Fields.handle(MethodHandles.lookup(), "step", long.class);
  private static final VarHandle ASLEEP =
      Fields.handle(MethodHandles.lookup(), "asleep", boolean.class);

  private static final long SLOW_NANOS = 1_000_000;
  private static final long GIVES_WAY_NANOS = 20_000_000;

  final Scheduler scheduler;
  final int slot;
  final RunQueue queue;

  private final Thread thread;
  private final Shares shares;
  private final TaskPicker picker;

  /** Odd inside a task and even between tasks, until it becomes {@link #DETACHED}. */
  private volatile long step;

  private volatile boolean asleep;
  private volatile boolean done;
  private @Nullable Task task;
  private int number;
  private long taskBeganAt;

  /** Whether it is serving the {@link SharedLoops}. That counts as a step, like a task. */
  private volatile boolean inRound;

  /** It leaves the loops to others until then, so that they take at most half of its time. */
  private long nextLookAt = System.nanoTime();

  /** See {@link BusyCarriers#carrierOfCaller}. It is noted between stints, so it is only a hint. */
  private int carrier;

  /** Whether the task in hand lost its slot while it queued at a {@link GatedLock}. */
  private boolean detachedAtGate;

  private boolean reachedGateDetached;
  private long reachedGateAt;

  /** Since when it has run without a slot, moved on by the time that it has queued at gates. */
  private long aloneSince;

  private volatile boolean isAtBriefLock;

  /** When it was detached, as for any task that takes over 10 ms, or began a handler since. */
  private volatile long detachedAt;

  /** The first worker of a slot. */
  Worker(Scheduler scheduler, int slot) {
    this.scheduler = scheduler;
    this.slot = slot;
    this.queue = new RunQueue();
    this.shares = new Shares(System.nanoTime());
    this.picker = new TaskPicker(this, shares);
    this.thread = newServingThread(null);
  }

  /** The successor of a detached worker. */
  Worker(Worker detached) {
    this.scheduler = detached.scheduler;
    this.slot = detached.slot;
    this.shares = detached.shares;
    // A worker that was detached against its will may be in the middle of adding to its queue.
    boolean willing = detached.isCurrent();
    this.queue = willing ? detached.queue : new RunQueue();
    RunQueue inherited = willing ? null : detached.queue;
    this.picker = new TaskPicker(this, shares);
    this.thread = newServingThread(inherited);
  }

  /** A worker that is detached from the start, for one task. */
  Worker(Scheduler scheduler, Task only) {
    this.scheduler = scheduler;
    this.slot = 0;
    this.queue = scheduler.workerAt(slot).queue; // It never uses any of these three.
    this.shares = scheduler.workerAt(slot).shares;
    this.task = only;
    this.detachedAt = System.nanoTime();
    this.step = DETACHED;
    this.picker = new TaskPicker(this, shares);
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

  @Override
  public void onNextHandler() {
    if (step == DETACHED) {
      detachedAt = System.nanoTime();
    }
  }

  /**
   * For how long the task's present handler has run, or 0 if that is under some milliseconds. Any
   * thread.
   */
  public long nanosInTask() {
    return step == DETACHED ? System.nanoTime() - detachedAt : 0;
  }

  /** Where its thread is, the innermost frame first. Any thread. */
  public List<StackTraceElement> stack() {
    return List.of(thread.getStackTrace());
  }

  /** A number whose low bits tend to differ between the workers that run at the same time. */
  long stripe() {
    return step == DETACHED ? thread.threadId() : slot;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public boolean hasTakenLong() {
    return step == DETACHED;
  }

  @Override
  public long taskBeganAt() {
    return taskBeganAt;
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

  /** Hands the slot on, because the calling task is about to block. */
  @Override
  public void detach() {
    detachAt(step);
  }

  @Override
  public boolean interrupt(Object victim) {
    long seen = step;
    if (runs(victim)) {
      detachAt(seen);
    }
    if (step != DETACHED || !runs(victim)) {
      return false;
    }
    thread.interrupt();
    return true;
  }

  @Override
  public boolean switchTo(Task part, @Nullable Task rest) {
    long inside = step;
    if (inside == DETACHED
        || part.isSlow()
        || scheduler.suspects.wouldTake(part)
        || !STEP.compareAndSet(this, inside, inside + 1)) {
      return false;
    }
    Thread.interrupted();
    task = part;
    setAside(rest);
    STEP.setRelease(this, inside + 2);
    onTaskBegins(part);
    return true;
  }

  /** From any thread. Lets other workers have what this one has set aside. */
  void queueWhatIsAside() {
    if (takeWhatIsAside() instanceof Task rest) {
      scheduler.resume(rest);
    }
  }

  void start() {
    thread.start();
  }

  boolean takesDeferred() {
    return step != DETACHED && scheduler.deferred.hasTaskFor(slot);
  }

  long step() {
    return step;
  }

  void noteCarrier() {
    carrier = BusyCarriers.carrierOfCaller();
  }

  boolean isAsleep() {
    return asleep;
  }

  boolean isInRound() {
    return inRound;
  }

  /** Detaches this worker if it is still in the round that it served at {@code seen}. */
  void detachFromRound(long seen) {
    wake(); // Its successor begins awake.
    detachAt(seen);
  }

  boolean isParked() {
    Thread.State state = thread.getState();
    return state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
  }

  /**
   * The holder of a {@link BriefLock} keeps others waiting only while it lacks a core. A successor
   * would soon wait there too, so such a wait counts as one for a core, and not as blocking.
   */
  void setAtBriefLock(boolean isWaiting) {
    isAtBriefLock = isWaiting;
  }

  boolean isAtBriefLock() {
    return isAtBriefLock;
  }

  /** Whether it is in a wait that keeps its carrier. Asking means reading a file. */
  boolean waitsInNativeCode() {
    int id = carrier;
    return id != 0 && !LinuxThreads.isRunnable(id) && thread.getState() == Thread.State.RUNNABLE;
  }

  /**
   * The CPU time of its carrier, or 0 if it has none or that cannot be known. It stands still at a
   * {@link BriefLock}.
   */
  long cpuNanos() {
    if (isAtBriefLock) {
      return -1;
    }
    int id = carrier;
    return id != 0 && thread.getState() == Thread.State.RUNNABLE ? LinuxThreads.cpuNanosOf(id) : 0;
  }

  boolean hasEnded() {
    return !thread.isAlive();
  }

  /** Whether a worker that was made for one task has finished it. */
  boolean isDone() {
    return done;
  }

  /** Unlike {@link #hasEnded}, this is false for one that is about to start. */
  boolean isTerminated() {
    return thread.getState() == Thread.State.TERMINATED;
  }

  /** The task that it ran at {@code seen}, if it still does. */
  @Nullable Task taskAt(long seen) {
    Task running = task;
    return step == seen ? running : null;
  }

  /** Detaches this worker if it is still inside the task that it ran at {@code seen}. */
  void detachAsSlow(long seen) {
    Task slow = task;
    if (detachAt(seen) && slow != null) {
      slow.setSlow(true);
    }
  }

  /**
   * The task in hand is about to queue at a {@link GatedLock}. That wait does not make it slow, or
   * each of a crowd that had once met there would need a thread of its own for its next turn.
   */
  void onGateReached() {
    reachedGateDetached = step == DETACHED;
    if (reachedGateDetached) {
      reachedGateAt = System.nanoTime();
    }
  }

  void onGatePassed() {
    if (reachedGateDetached) {
      aloneSince += System.nanoTime() - reachedGateAt;
    } else if (step == DETACHED) {
      detachedAtGate = true;
      aloneSince = System.nanoTime();
    }
  }

  /** Wakes this worker, and says whether it was asleep. */
  boolean wake() {
    boolean woken = asleep && endSleep();
    if (woken
        && !isCurrent()
        && !scheduler.loops.endWaitOf(this)
        && !scheduler.kept.release(slot)) {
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
    if (picker.isInBatch()) {
      scheduler.fanOuts.addTurn(next);
      if (step == DETACHED) {
        scheduler.wakeOne(); // The successor may have gone to sleep just before.
      }
      return;
    }
    queue.add(next);
    if (step == DETACHED) {
      // The successor may have emptied the queue just before this task went in.
      for (Task left = queue.poll(); left != null; left = queue.poll()) {
        scheduler.submitFromOutside(left);
      }
    } else if (queue.size() % WORTH_SHARING == WORTH_SHARING - 1
        || (next.isWorthAWakeUp() && queue.size() > 1)) {
      scheduler.wakeOne();
    }
  }

  private boolean runs(Object owner) {
    Task running = task;
    return running != null && running.owner() == owner;
  }

  /**
   * First workers and successors share this lambda. One that is first linked on a full heap fails
   * for good, and no slot could then be filled again.
   */
  private Thread newServingThread(@Nullable RunQueue inherited) {
    return newThread(() -> serve(inherited));
  }

  private Thread newThread(Runnable body) {
    return scheduler.newThread(
        () -> {
          setCurrent(this);
          number = scheduler.workerIds.add(this);
          try {
            body.run();
          } finally {
            scheduler.workerIds.remove(number);
          }
        });
  }

  private boolean detachAt(long seen) {
    if (seen == DETACHED || seen % 2 == 0) {
      return false;
    }
    scheduler.onBusy();
    detachedAt = step == seen ? System.nanoTime() : detachedAt;
    if (!STEP.compareAndSet(this, seen, DETACHED)) {
      scheduler.onNotBusy();
      return false;
    }
    queueWhatIsAside();
    scheduler.replace(this);
    return true;
  }

  private void serve(@Nullable RunQueue inherited) {
    while (inherited != null && queue.stealFrom(inherited)) {
      picker.shareIfWorthIt();
    }
    while (!scheduler.isClosed()) {
      if (step == DETACHED) { // That was in a round.
        scheduler.onDetachedRests();
        scheduler.loops.callWorker();
        return;
      }
      long now = System.nanoTime();
      if (now - nextLookAt >= 0 && lookAtLoops(now)) {
        continue;
      }
      if (scheduler.givesWay(slot, now) && queue.size() == 0) {
        giveWay();
        continue;
      }
      Task next = picker.next(now);
      if (next == null) {
        sleep();
        long wokenAt = System.nanoTime();
        shares.startOver(wokenAt);
        picker.noteCarrierIfDue(wokenAt);
      } else if (next.isSlow() || scheduler.suspects.take(next)) {
        scheduler.slowTasks.add(next);
      } else {
        task = next;
        taskBeganAt = now;
        STEP.setRelease(this, step + 1);
        run(next);
        long inside = step;
        if (inside == DETACHED || !STEP.compareAndSet(this, inside, inside + 1)) {
          if (detachedAtGate) {
            task.setSlow(wasLongAlone());
          }
          BusyCarriers.onTaskChange(task);
          scheduler.onDetachedRests();
          return;
        }
        // An interrupt that a task left behind must not reach the next.
        Thread.interrupted();
      }
    }
  }

  /** It counts as awake meanwhile, or each task that waits would wake it again. */
  private void giveWay() {
    task = null;
    LockSupport.parkNanos(this, GIVES_WAY_NANOS);
    Thread.interrupted();
    noteCarrier();
    shares.startOver(System.nanoTime());
  }

  private void runAlone(Task only) {
    scheduler.onProgress();
    scheduler.slowTasks.onRunning();
    long start = System.nanoTime();
    taskBeganAt = start;
    Class<?> kind = only.kind();
    carrier = BusyCarriers.carrierOfCaller();
    long cpuAtStart = carrier == 0 ? 0 : LinuxThreads.cpuNanosOf(carrier);
    only.setSlow(true);
    aloneSince = System.nanoTime();
    run(only);
    long took = System.nanoTime() - start;
    only.setSlow(wasLongAlone() && !hasComputedBriefly(cpuAtStart));
    BusyCarriers.onTaskChange(only);
    scheduler.suspects.onEnded(kind, took);
    done = true;
    scheduler.slowTasks.startMore();
    scheduler.onDetachedRests();
  }

  private boolean wasLongAlone() {
    return System.nanoTime() - aloneSince > SLOW_NANOS;
  }

  /**
   * Such a task belongs on a slot, although it was once taken for stuck. On threads of their own, a
   * few that always have work would take the cores from those who have a share of a slot's time.
   */
  private boolean hasComputedBriefly(long cpuAtStart) {
    if (carrier == 0 || carrier != BusyCarriers.carrierOfCaller()) {
      return false;
    }
    long cpu = LinuxThreads.cpuNanosOf(carrier) - cpuAtStart;
    return cpu > SLOW_NANOS && cpu < Watchdog.SPINNING_NANOS;
  }

  private void run(Task next) {
    onTaskBegins(next);
    try {
      setRank(Rank.LIVE);
      next.run(this);
    } catch (OutOfMemoryError full) {
      scheduler.fail(full);
    } catch (Throwable bug) {
      LOG.error("The runtime failed in {}; please report this", next, bug);
    }
    queueWhatIsAside(); // There is something only if the task has thrown.
  }

  private void onTaskBegins(Task next) {
    if (BusyCarriers.isWatching()) {
      carrier = carrier != 0 ? carrier : LinuxThreads.idOfCaller();
      BusyCarriers.onTaskChange(next, carrier);
    }
  }

  /** Returns whether it has served them. */
  private boolean lookAtLoops(long now) {
    if (!scheduler.loops.look(this, now)) {
      nextLookAt = now + SharedLoops.BETWEEN_LOOKS_NANOS / 2;
      return false;
    }
    serveLoops();
    long took = System.nanoTime() - now;
    nextLookAt = now + 2 * took;
    if (step != DETACHED) {
      shares.leaveOut(took);
      picker.shareIfWorthIt();
    }
    return true;
  }

  /** Meanwhile this thread is to all other code what a loop's own thread would be. */
  private void serveLoops() {
    long between = step;
    task = null;
    inRound = true;
    STEP.setRelease(this, between + 1);
    setCurrent(null);
    try {
      scheduler.loops.serve();
    } catch (Throwable broken) { // A loop catches what its tasks throw.
      scheduler.fail(broken);
    }
    setCurrent(this);
    STEP.compareAndSet(this, between + 1, between + 2);
    inRound = false;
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
    while (asleep && !scheduler.isClosed()) {
      // Whoever submitted just now may have counted on this worker, or found nobody to wake.
      if (scheduler.hasUnclaimedLiveTasks()
          || scheduler.deferred.hasTaskFor(slot)
          || scheduler.deferred.hasTaskInsteadOfSleeping()) {
        endSleep();
      } else if (scheduler.loops.awaitRound()) {
        // Or one loop that always wants a round would hide the others' sockets.
        var _ = scheduler.loops.look(this, System.nanoTime());
        serveLoops();
      } else if (!scheduler.loops.await(this) && !scheduler.kept.await(slot, this::isAsleep)) {
        LockSupport.park(this);
        noteCarrier();
      }
      Thread.interrupted();
    }
  }
}
