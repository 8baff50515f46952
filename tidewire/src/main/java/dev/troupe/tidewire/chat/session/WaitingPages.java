package dev.troupe.tidewire.chat.session;

import dev.troupe.process.HeapShare;
import dev.troupe.tidewire.chat.Notice;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the pages of history that wait for their sessions' turns, or for their clients. Beyond its
 * budget the oldest are dropped, so clients that stall lose only their own. Thread-safe.
 */
public final class WaitingPages {
  public static final long MOST_BYTES = Math.min(64 << 20, HeapShare.APPLICATION.bytes() / 3);

  /** About what the objects around a post's text weigh. */
  private static final int BYTES_OF_A_POST = 512;

  private final SequencedMap<Long, Notice.History> pages = new LinkedHashMap<>();

  private long bytes;
  private long lastNumber;

  /** Returns the number to take it by. */
  synchronized long add(Notice.History page) {
    bytes += weightOf(page);
    while (bytes > MOST_BYTES && !pages.isEmpty()) {
      bytes -= weightOf(pages.pollFirstEntry().getValue());
    }
    pages.put(++lastNumber, page);
    return lastNumber;
  }

  /** Null if it was dropped. */
  synchronized Notice.@Nullable History take(long number) {
    Notice.History page = pages.remove(number);
    bytes -= page == null ? 0 : weightOf(page);
    return page;
  }

  private static long weightOf(Notice.History page) {
    return BYTES_OF_A_POST
        + page.posts().stream()
            .mapToLong(post -> BYTES_OF_A_POST + 2L * post.message().length())
            .sum();
  }
}
