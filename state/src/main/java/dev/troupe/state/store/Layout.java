package dev.troupe.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Row;
import java.nio.ByteBuffer;

/**
 * The entries of the table.
 *
 * <pre>
 * r key NUL place writer   counter value   a row
 * d shard writer counter   the row's entry a live dot; together these are the bitmap of live dots
 * s shard writer           dots            the dots seen, as of the last removal
 * k key                    types, counts   a key that has rows
 * </pre>
 *
 * A removed dot is one that was seen and is not live, so a removal leaves nothing behind.
 */
final class Layout {
  static final byte[] ALL_DOTS = {'d'};
  static final byte[] ALL_SEEN = {'s'};

  private Layout() {}

  /** The entry of a row, given its position; or the start of those within a place. */
  static byte[] row(String key, Bytes position) {
    byte[] text = key.getBytes(UTF_8);
    var out = ByteBuffer.allocate(text.length + 2 + position.length());
    return out.put((byte) 'r').put(text).put((byte) 0).put(position.asBuffer()).array();
  }

  static byte[] rowValue(Row row) {
    var out = ByteBuffer.allocate(Integer.BYTES + row.value().length());
    return out.putInt(row.counter()).put(row.value().asBuffer()).array();
  }

  static int counter(byte[] rowValue) {
    return ByteBuffer.wrap(rowValue).getInt();
  }

  static Row decodeRow(byte[] entry, byte[] value) {
    return decodeRow(
        entry, counter(value), Bytes.copyOf(value, Integer.BYTES, value.length - Integer.BYTES));
  }

  static Row decodeRow(byte[] entry, int counter, Bytes value) {
    int nul = 1;
    while (entry[nul] != 0) {
      nul++;
    }
    int writerAt = entry.length - Long.BYTES;
    return new Row(
        new String(entry, 1, nul - 1, UTF_8),
        Bytes.copyOf(entry, nul + 1, writerAt - nul - 1),
        ByteBuffer.wrap(entry).getLong(writerAt),
        counter,
        value);
  }

  static byte[] dot(int shard, long writer, int counter) {
    var out = ByteBuffer.allocate(15).put(ALL_DOTS);
    return out.putChar((char) shard).putLong(writer).putInt(counter).array();
  }

  static byte[] seen(int shard, long writer) {
    return ByteBuffer.allocate(11).put(ALL_SEEN).putChar((char) shard).putLong(writer).array();
  }

  /** Of a {@link #dot} or {@link #seen} entry. */
  static int shard(byte[] entry) {
    return ByteBuffer.wrap(entry).getChar(1);
  }

  static void addDot(Dots dots, byte[] dotEntry) {
    var in = ByteBuffer.wrap(dotEntry).position(3);
    dots.add(in.getLong(), in.getInt());
  }

  static byte[] key(String key) {
    return ('k' + key).getBytes(UTF_8);
  }

  static String decodeKey(byte[] entry) {
    return new String(entry, 1, entry.length - 1, UTF_8);
  }
}
