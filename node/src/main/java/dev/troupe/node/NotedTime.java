package dev.troupe.node;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the time that numbers topics into the data folder, without making its caller wait. Only
 * one write is under way, and only the latest time waits for it. Thread-safe.
 */
final class NotedTime implements LongConsumer, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** The disk may hang. */
  private static final Duration FOR_THE_LAST_WRITE = Duration.ofMillis(500);

  private final DataFolder folder;
  private long latest;
  private @Nullable Thread writer;
  private boolean isClosed;

  NotedTime(DataFolder folder) {
    this.folder = folder;
  }

  @Override
  public synchronized void accept(long micros) {
    latest = Math.max(latest, micros);
    if (writer == null && !isClosed) {
      writer = Thread.ofPlatform().daemon().name("troupe-time").start(this::write);
    }
  }

  @Override
  public void close() {
    try {
      if (stop() instanceof Thread last) {
        last.join(FOR_THE_LAST_WRITE);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized @Nullable Thread stop() {
    isClosed = true;
    return writer;
  }

  private void write() {
    for (long written = 0; nextAfter(written) instanceof Long micros; written = micros) {
      try {
        folder.noteTime(micros);
      } catch (IOException failure) {
        LOG.debug("Cannot note the time", failure); // Membership reports a disk that fails.
      }
    }
  }

  /** Null ends the writer. */
  private synchronized @Nullable Long nextAfter(long written) {
    if (latest > written) {
      return latest;
    }
    writer = null;
    return null;
  }
}
