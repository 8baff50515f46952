package dev.troupe.topics.log;

import dev.troupe.process.Bytes;
import dev.troupe.topics.Position;

/**
 * All that a topic's next owner needs to go on publishing in the same epoch.
 *
 * @param rows for each retained message, oldest first: the hash of its key in 8 bytes, the
 *     milliseconds until it expires in 4, and its length in 4
 */
public record LogHeader(Position head, long keySeed, Bytes rows) {
  static final int ROW_BYTES = Long.BYTES + 2 * Integer.BYTES;

  public LogHeader {
    if (rows.length() % ROW_BYTES != 0 || rows.length() / ROW_BYTES > head.offset()) {
      throw new IllegalArgumentException("A log's rows do not fit its head");
    }
  }
}
