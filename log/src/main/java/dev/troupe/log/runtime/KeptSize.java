package dev.troupe.log.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.log.blocks.Reads;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much a held log still keeps. Only its seats know what has expired or was replaced, so it asks
 * them whenever the last answer would make it too large. Thread-safe.
 */
final class KeptSize {
  private static final Logger LOG = LoggerFactory.getLogger(KeptSize.class);
  private static final long BETWEEN_READS = Duration.ofSeconds(1).toNanos();
  private static final long BETWEEN_WARNINGS = Duration.ofMinutes(1).toNanos();

  private final LogContext logContext;
  private final String name;

  /** How much of its {@link Block#bytesBefore} it keeps no longer, as last read. */
  private long goneBytes;

  private boolean wasTooLarge;
  private boolean isReading;
  private long readAt;
  private long warnedAt;

  KeptSize(LogContext logContext, String name) {
    this.logContext = logContext;
    this.name = name;
    readAt = logContext.engine.nanoTime() - BETWEEN_READS;
    warnedAt = readAt - BETWEEN_WARNINGS;
  }

  /** A log that may have shrunk since it was last found small enough is not refused meanwhile. */
  synchronized boolean lacksDisk(Chain chain) {
    if (logContext.protocol.lacksDisk(name, 0)) {
      return true;
    }
    if (!isTooLarge(chain)) {
      wasTooLarge = false;
      return false;
    }
    long now = logContext.engine.nanoTime();
    if (!isReading && now - readAt >= BETWEEN_READS) {
      read(chain);
    }
    wasTooLarge |= !isReading;
    if (wasTooLarge && now - warnedAt >= BETWEEN_WARNINGS) {
      warnedAt = now;
      LOG.warn(
          "Topic {} keeps {} MiB, and refuses messages so that the rest of its disks is left to the others. Let it keep less, or add room",
          name,
          sizeOf(chain) >> 20);
    }
    return wasTooLarge;
  }

  private boolean isTooLarge(Chain chain) {
    return logContext.protocol.lacksDisk(name, sizeOf(chain));
  }

  private long sizeOf(Chain chain) {
    return chain.newest().bytesBefore() - Math.max(goneBytes, chain.upkeep().cutBytes());
  }

  private void read(Chain chain) {
    isReading = true;
    Block newest = chain.newest();
    Bytes key = Bytes.copyOf(name.getBytes(UTF_8));
    var fetch = new Fetch(key, chain.epoch(), newest.end(), 0, newest.last(), 1, true).weighing();
    var found = new CompletableFuture<Reads.Found>();
    var _ = found.whenComplete((it, failure) -> onRead(failure != null ? 0 : goneBy(it, newest)));
    logContext.postRead(() -> logContext.protocol.reads.fetch(name, fetch, found));
  }

  /** A seat that cannot weigh the log still shows where it begins. */
  private static long goneBy(Reads.Found found, Block newest) {
    Block oldest = found.blocks().stream().findFirst().orElse(newest);
    return Math.max(found.goneBytes(), oldest.bytesBefore());
  }

  private synchronized void onRead(long gone) {
    isReading = false;
    readAt = logContext.engine.nanoTime();
    goneBytes = Math.max(goneBytes, gone);
  }
}
