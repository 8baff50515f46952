package dev.troupe.topics.log;

import dev.troupe.log.runtime.LogRecord;
import dev.troupe.process.Bytes;
import dev.troupe.topics.Position;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * All that a topic's next owner needs to go on publishing in the same epoch.
 *
 * @param rows for each message that is retained, oldest first: the milliseconds until it expires in
 *     4 bytes, and its length in 4
 * @param keys for each key that is remembered, oldest first: its hash in 8 bytes, how far its
 *     message is below the head in 4, and its age in milliseconds in 4
 * @param keysAbove the key of every message above this offset is among them
 * @param lostUpTo the newest offset that an earlier move has failed to copy, or 0
 * @param latestMillis the time of the newest message
 */
public record LogHeader(
    Position head,
    long keySeed,
    Bytes rows,
    Bytes keys,
    long keysAbove,
    long lostUpTo,
    long latestMillis) {
  static final int ROW_BYTES = 2 * Integer.BYTES;

  public LogHeader {
    if (rows.length() % ROW_BYTES != 0 || rows.length() / ROW_BYTES > head.offset()) {
      throw new IllegalArgumentException("A log's rows do not fit its head");
    }
    if (keys.length() % KeyTable.SENT_BYTES != 0) {
      throw new IllegalArgumentException("A log's keys are not whole");
    }
  }

  /** For a log that has only the keys of these records, oldest first, as if they were new. */
  public static LogHeader ofKeys(
      Position head, long keySeed, List<LogRecord> keyed, long latestMillis) {
    var keys = ByteBuffer.allocate(keyed.size() * KeyTable.SENT_BYTES);
    keyed.forEach(it -> KeyTable.put(keys, it.key(), head.offset() - it.offset(), 0));
    long keysAbove = keyed.isEmpty() ? head.offset() : keyed.getFirst().offset() - 1;
    return new LogHeader(
        head, keySeed, Bytes.EMPTY, Bytes.copyOf(keys.array()), keysAbove, 0, latestMillis);
  }
}
