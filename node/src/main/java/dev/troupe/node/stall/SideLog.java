package dev.troupe.node.stall;

import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes to the log or the console on another thread. Either may block for good, as when nobody
 * reads a pipe, and that must not hold up those who notice a failure or stop a node.
 */
public final class SideLog {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int MOST_WAITING = 64;

  private final Executor writer;

  SideLog(String threadName) {
    writer =
        new ThreadPoolExecutor(
            0,
            1,
            PATIENCE.toNanos(),
            TimeUnit.NANOSECONDS,
            new ArrayBlockingQueue<>(MOST_WAITING),
            Thread.ofPlatform().daemon().name(threadName).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** For the few lines of a stop, which should be out before the JVM ends. It waits a second. */
  public static void write(Runnable writing) {
    String name = Thread.currentThread().getName() + "-log";
    try {
      Thread.ofPlatform().daemon().name(name).start(writing).join(PATIENCE);
      Spool.awaitConsole();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Never waits. The line is dropped if many are waiting. */
  void post(Runnable writing) {
    writer.execute(writing);
  }
}
