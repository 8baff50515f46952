package dev.troupe.log.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a log's keys, from the newest back to those that are too old by their {@link
 * Stamps}. A log that the first page does not fill gives all its keys, which spares a later reading
 * of the older ones.
 */
final class RecentKeys {
  /** Gives the records above one offset and up to another, but for those that are gone. */
  interface Pages {
    CompletableFuture<List<LogRecord>> between(long after, long through);
  }

  /** Most logs have fewer recent records. A read costs as much as about so many more in it. */
  static final int FIRST_PAGE = 64;

  private static final int LARGEST_PAGE = 8192;

  private final Pages pages;
  private final long spanMillis;
  private final int enough;
  private final IntPredicate hasRoom;
  private final List<LogRecord> newestFirst = new ArrayList<>();
  private @Nullable LogRecord later;
  private long ageMillis;
  private long records;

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
                take(page, records == 0 && page.size() < count) && page.size() == count
                    ? read(after, nextCount())
                    : CompletableFuture.completedFuture(newestFirst.reversed()));
  }

  /** A little more than the rest of the span has at the rate so far, which one burst may feign. */
  private int nextCount() {
    double expected = (double) records * (spanMillis - ageMillis) / Math.max(1, ageMillis);
    return Math.clamp(
        (long) (1.25 * expected) + 8, FIRST_PAGE, (int) Math.min(32 * records, LARGEST_PAGE));
  }

  /** Returns whether older keys may be needed too. */
  private boolean take(List<LogRecord> page, boolean isWholeLog) {
    int before = newestFirst.size();
    for (LogRecord record : page.reversed()) {
      if (later != null) {
        ageMillis += Stamps.millisBetween(record.timeMillis(), later.timeMillis());
      }
      if (ageMillis > spanMillis && !isWholeLog) {
        break;
      }
      later = record;
      records++;
      if (record.key() != 0) {
        newestFirst.add(record);
      }
    }
    return hasRoom.test(newestFirst.size() - before)
        && ageMillis <= spanMillis
        && newestFirst.size() < enough;
  }
}
