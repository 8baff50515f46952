package dev.troupe.cluster.host;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Loop;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.ThreadPriorities;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The thread of one protocol, and the helpers for its blocking work. Steps and timers run in the
 * order in which they fell due, so a timeout never overtakes an answer that came in time. After one
 * has thrown, none runs.
 *
 * <p>Handing it a step takes no lock, since the network's thread and virtual ones both do that.
 *
 * <p>On a busy node it may take a <i>nap</i> after its last step, from which only timers and
 * helpers wake it. What comes meanwhile shares one wake-up.
 */
final class ProtocolThread {
  private static final int HELPERS = 16;
  private static final long LONGEST_DELAY_NANOS = Long.MAX_VALUE / 2;

  private record Step(long due, long order, Runnable task) {}

  private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
  private final NavigableSet<Step> timers =
      new TreeSet<>(Comparator.comparingLong(Step::due).thenComparingLong(Step::order));
  private final long origin = System.nanoTime();
  private final Thread thread;
  private final ThreadPoolExecutor helpers;
  private final Consumer<Throwable> onFailure;
  private final AtomicLong rounds = new AtomicLong();
  private long timersMade;
  private LongSupplier napNanos = () -> 0;
  private boolean hasWorked;
  private volatile boolean napping;
  private volatile boolean sleeping;
  private volatile boolean stopped;

  ProtocolThread(String name, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .unstarted(goingFirst(OwnThreads.marked(this::loop)));
    ThreadFactory helping = Thread.ofPlatform().daemon().name(name + "-helper-", 1).factory();
    // Platform threads, since storage blocks in native code. The protocol bounds the queue.
    helpers =
        new ThreadPoolExecutor(
            HELPERS,
            HELPERS,
            10,
            SECONDS,
            new LinkedBlockingQueue<>(),
            body -> helping.newThread(goingFirst(body)),
            new ThreadPoolExecutor.DiscardPolicy());
    helpers.allowCoreThreadTimeOut(true);
  }

  private static Runnable goingFirst(Runnable body) {
    return () -> {
      ThreadPriorities.wakeCallerFirstOnALargeNode();
      body.run();
    };
  }

  /** Before the start. It takes no nap while this gives 0. */
  void napFor(LongSupplier nanos) {
    napNanos = nanos;
  }

  /** Until now, steps have only been queued. */
  void start() {
    thread.start();
  }

  /** Any thread. */
  void execute(Runnable task) {
    executeWithoutWaking(task);
    wake();
  }

  /** The task runs once something else wakes the thread. Any thread. */
  void executeWithoutWaking(Runnable task) {
    if (!stopped) {
      steps.add(new Step(now(), 0, task));
    }
  }

  /** Ends its sleep, but not a nap. Any thread. */
  void wake() {
    if (sleeping) {
      sleeping = false; // It may be long until it has a core, and one call is enough.
      LockSupport.unpark(thread);
    }
  }

  /** For a helper's result, since its next work may wait for that step. Any thread. */
  void executeAtOnce(Runnable task) {
    execute(task);
    if (napping) {
      LockSupport.unpark(thread);
    }
  }

  /** From a step, or before the start. */
  Host.Scheduled schedule(Duration delay, Runnable task) {
    requireOwnThread();
    long nanos = Math.clamp(NANOSECONDS.convert(delay), 0, LONGEST_DELAY_NANOS);
    var timer = new Step(now() + nanos, timersMade++, task);
    timers.add(timer);
    return () -> {
      requireOwnThread();
      timers.remove(timer);
    };
  }

  private void requireOwnThread() {
    if (Thread.currentThread() != thread && thread.isAlive()) {
      throw new IllegalStateException("timers are for the steps of " + thread.getName());
    }
  }

  void offload(Runnable work) {
    helpers.execute(() -> run(work));
  }

  boolean isStopped() {
    return stopped;
  }

  Loop asLoop() {
    return new Loop(this::execute, rounds::getOpaque);
  }

  private void loop() {
    while (!stopped) {
      rounds.setOpaque(rounds.getPlain() + 1);
      Step step = steps.peek();
      long timerDue = timers.isEmpty() ? Long.MAX_VALUE : timers.first().due();
      if (step != null && step.due() <= timerDue) {
        hasWorked = true;
        run(steps.remove().task());
      } else if (timerDue <= now()) {
        run(timers.removeFirst().task());
      } else if (hasWorked) {
        hasWorked = false;
        nap(Math.min(napNanos.getAsLong(), timerDue - now()));
      } else {
        sleeping = true;
        if (steps.isEmpty() && !Thread.interrupted()) {
          LockSupport.parkNanos(timerDue - now());
        }
        sleeping = false;
      }
    }
  }

  private void nap(long nanos) {
    if (nanos > 0) {
      napping = true;
      if (steps.isEmpty()) {
        LockSupport.parkNanos(nanos);
      }
      napping = false;
    }
  }

  private void run(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      stop();
      onFailure.accept(failure);
    }
  }

  private long now() {
    return System.nanoTime() - origin;
  }

  /** Nothing more starts. What is running is not interrupted, since that would close its files. */
  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
    helpers.shutdown();
  }

  boolean awaitStopped(Duration timeout) throws InterruptedException {
    return (!thread.isAlive() || thread.join(timeout))
        && helpers.awaitTermination(timeout.toNanos(), NANOSECONDS);
  }
}
