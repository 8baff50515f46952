package dev.troupe.topics.log;

import dev.troupe.process.Bytes;
import dev.troupe.topics.Position;

/**
 * All that a topic's next owner needs to go on publishing in the same epoch.
 *
 * @param rows for each message that is retained or whose key is, oldest first: the hash of its key
 *     in 8 bytes, the milliseconds until it expires in 4, and its length in 4
 * @param retained how many of the newest rows still have their messages
 * @param lostUpTo the newest offset that an earlier move has failed to copy, or 0
 */
public record LogHeader(Position head, long keySeed, Bytes rows, int retained, long lostUpTo) {
  static final int ROW_BYTES = Long.BYTES + 2 * Integer.BYTES;

  public LogHeader {
    if (rows.length() % ROW_BYTES != 0 || rows.length() / ROW_BYTES > head.offset()) {
      throw new IllegalArgumentException("A log's rows do not fit its head");
    }
    if (retained < 0 || retained > rows.length() / ROW_BYTES) {
      throw new IllegalArgumentException("A log retains more messages than it has rows");
    }
  }
}
