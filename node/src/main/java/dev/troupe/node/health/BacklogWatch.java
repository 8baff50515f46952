package dev.troupe.node.health;

import dev.troupe.process.schedule.Backlog;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Scheduler;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The thread that looks how far behind the workers are. It shares no queue or carrier with them.
 */
public final class BacklogWatch implements AutoCloseable {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  private final Backlog backlog;
  private final Consumer<Backlog.Oldest> listener;
  private final Thread thread;
  private volatile boolean isClosed;

  /** Begins to look. */
  public BacklogWatch(String node, Scheduler scheduler, Consumer<Backlog.Oldest> listener) {
    backlog = new Backlog(scheduler);
    this.listener = listener;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("troupe-backlog-" + node)
            .unstarted(OwnThreads.marked(this::run));
    thread.start();
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private void run() {
    while (!isClosed) {
      try {
        listener.accept(backlog.look());
      } catch (OutOfMemoryError _) {
        // The next look may find room, and a node whose heap stays full ends.
      }
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
  }
}
