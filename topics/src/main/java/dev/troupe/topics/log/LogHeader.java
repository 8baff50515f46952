package dev.troupe.topics.log;

import dev.troupe.log.runtime.LogRecord;
import dev.troupe.process.Bytes;
import dev.troupe.topics.Position;
import java.nio.ByteBuffer;
import java.util.List;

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

  /**
   * For a log that has only the keys of these records, oldest first, each for so many nanoseconds.
   */
  public static LogHeader ofKeys(Position head, long keySeed, List<LogRecord> keyed, long lasts) {
    long oldest = keyed.isEmpty() ? head.offset() + 1 : keyed.getFirst().offset();
    long first = Math.max(oldest, head.offset() + 1 - TopicLog.MOST_KEYS);
    var rows = ByteBuffer.allocate((int) (head.offset() + 1 - first) * ROW_BYTES);
    for (LogRecord record : keyed) {
      if (record.offset() >= first) {
        rows.position((int) (record.offset() - first) * ROW_BYTES);
        rows.putLong(record.key()).putInt((int) (lasts / 1_000_000));
      }
    }
    return new LogHeader(head, keySeed, Bytes.copyOf(rows.array()), 0, head.offset());
  }
}
