package dev.troupe.topics.log;

import dev.troupe.process.Bytes;
import dev.troupe.topics.Position;

/**
 * All that a topic's next owner needs to go on publishing in the same epoch.
 *
 * @param rows for each retained message, oldest first: the hash of its key in 8 bytes, the
 *     milliseconds until it expires in 4, and its length in 4
 * @param bareKeys the keys of older messages that an earlier move has lost, as {@link BareKeys}
 *     encodes them
 */
public record LogHeader(Position head, long keySeed, Bytes rows, Bytes bareKeys) {
  static final int ROW_BYTES = Long.BYTES + 2 * Integer.BYTES;

  public LogHeader {
    if (rows.length() % ROW_BYTES != 0 || rows.length() / ROW_BYTES > head.offset()) {
      throw new IllegalArgumentException("A log's rows do not fit its head");
    }
    if (bareKeys.length() % BareKeys.ENTRY_BYTES != 0) {
      throw new IllegalArgumentException("A log's bare keys are cut short");
    }
  }
}
