package dev.troupe.topics.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What a {@link LogHeader} says of one message. */
record Row(long key, long expiresAt, int length) {
  /** Oldest first. */
  static List<Row> allOf(LogHeader header, long now) {
    var rows = new ArrayList<Row>(header.rows().length() / LogHeader.ROW_BYTES);
    for (ByteBuffer in = header.rows().asBuffer(); in.hasRemaining(); ) {
      rows.add(
          new Row(in.getLong(), now + TimeUnit.MILLISECONDS.toNanos(in.getInt()), in.getInt()));
    }
    return rows;
  }

  /** How much of the store these messages take. */
  static long sizeOf(List<Row> rows) {
    long bytes = 0;
    for (Row row : rows) {
      bytes += LogStore.sizeOf(row.length);
    }
    return bytes;
  }
}
