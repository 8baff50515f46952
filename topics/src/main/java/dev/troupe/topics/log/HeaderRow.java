package dev.troupe.topics.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What a {@link LogHeader} says of one message. */
record HeaderRow(long expiresAt, int length) {
  /** Oldest first. */
  static List<HeaderRow> allOf(LogHeader header, long now) {
    var rows = new ArrayList<HeaderRow>(header.rows().length() / LogHeader.ROW_BYTES);
    for (ByteBuffer in = header.rows().asBuffer(); in.hasRemaining(); ) {
      rows.add(new HeaderRow(now + TimeUnit.MILLISECONDS.toNanos(in.getInt()), in.getInt()));
    }
    return rows;
  }

  /** How much of the store these messages take. */
  static long sizeOf(List<HeaderRow> rows) {
    long bytes = 0;
    for (HeaderRow row : rows) {
      bytes += LogStore.sizeOf(row.length);
    }
    return bytes;
  }
}
