package dev.troupe.cluster.host;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.function.Consumer;

/**
 * The thread of one protocol, and the helpers for its blocking work. Steps and timers run in the
 * order in which they fell due, so a timeout never overtakes an answer that came in time. After one
 * has thrown, none runs.
 */
final class ProtocolThread {
  private static final int HELPERS = 8;

  private final ScheduledThreadPoolExecutor steps;
  private final ThreadPoolExecutor helpers;
  private final Consumer<Throwable> onFailure;
  private volatile boolean stopped;

  ProtocolThread(String name, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    steps =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name(name).factory(), new DiscardPolicy());
    steps.setRemoveOnCancelPolicy(true);
    steps.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    // Platform threads, since storage blocks in native code. The protocol bounds the queue.
    helpers =
        new ThreadPoolExecutor(
            HELPERS,
            HELPERS,
            10,
            SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name + "-helper-", 1).factory(),
            new DiscardPolicy());
    helpers.allowCoreThreadTimeOut(true);
  }

  void execute(Runnable step) {
    steps.execute(() -> run(step));
  }

  Host.Scheduled schedule(Duration delay, Runnable step) {
    var future = steps.schedule(() -> run(step), NANOSECONDS.convert(delay), NANOSECONDS);
    return () -> future.cancel(false);
  }

  void offload(Runnable work) {
    helpers.execute(() -> run(work));
  }

  private void run(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      stop();
      onFailure.accept(failure);
    }
  }

  /** Nothing more starts. What is running is not interrupted, since that would close its files. */
  void stop() {
    stopped = true;
    steps.shutdown();
    helpers.shutdown();
  }

  boolean awaitStopped(Duration timeout) throws InterruptedException {
    return steps.awaitTermination(timeout.toNanos(), NANOSECONDS)
        && helpers.awaitTermination(timeout.toNanos(), NANOSECONDS);
  }
}
