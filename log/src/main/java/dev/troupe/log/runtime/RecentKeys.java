package dev.troupe.log.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a log's keys, from the newest back to those that are too old by their {@link
 * Stamps}.
 */
final class RecentKeys {
  /** Gives the records above one offset and up to another, but for those that are gone. */
  interface Pages {
    CompletableFuture<List<LogRecord>> between(long after, long through);
  }

  /** Most logs have few recent records, so pages grow. One is enough for a quiet log. */
  private static final int FIRST_PAGE = 16;

  private static final int LARGEST_PAGE = 8192;

  private final Pages pages;
  private final long spanMillis;
  private final int enough;
  private final IntPredicate hasRoom;
  private final List<LogRecord> newestFirst = new ArrayList<>();
  private @Nullable LogRecord later;
  private long ageMillis;

  RecentKeys(Pages pages, long spanMillis, int enough, IntPredicate hasRoom) {
    this.spanMillis = spanMillis;
    this.pages = pages;
    this.enough = enough;
    this.hasRoom = hasRoom;
  }

  /** Oldest first. */
  CompletableFuture<List<LogRecord>> readBackFrom(long last) {
    return read(last, FIRST_PAGE);
  }

  private CompletableFuture<List<LogRecord>> read(long through, int count) {
    long after = Math.max(0, through - count);
    return pages
        .between(after, through)
        .thenCompose(
            page ->
                take(page) && page.size() == count
                    ? read(after, Math.min(4 * count, LARGEST_PAGE))
                    : CompletableFuture.completedFuture(newestFirst.reversed()));
  }

  /** Returns whether older keys may be needed too. */
  private boolean take(List<LogRecord> page) {
    int before = newestFirst.size();
    for (LogRecord record : page.reversed()) {
      if (later != null) {
        ageMillis += Stamps.millisBetween(record.timeMillis(), later.timeMillis());
      }
      if (ageMillis > spanMillis) {
        break;
      }
      later = record;
      if (record.key() != 0) {
        newestFirst.add(record);
      }
    }
    return hasRoom.test(newestFirst.size() - before)
        && ageMillis <= spanMillis
        && newestFirst.size() < enough;
  }
}
