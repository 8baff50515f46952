package dev.troupe.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import dev.troupe.state.State;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The entries of the table.
 *
 * <pre>
 * p number                 records         a page of the {@link Log}
 * s shard                  dots            the dots seen, as of a shortening of the log
 * r key NUL place writer   counter value   a settled row; a recent one has the same form
 * d shard writer counter   the row's entry the dot of a settled row
 * k key                    types, counts   a key that has settled rows
 * u                        shards, dots    the rows that are {@link Unchecked}
 * h                        view, content   the {@link StoreStamp}
 * x key NUL place          note            the {@link Scratch}
 * </pre>
 *
 * A dot that was seen and has no row is removed, so a removed row needs no entry. If the top bit of
 * a row's counter is set, a {@link Stamp} comes before its value.
 */
final class Layout {
  static final byte[] ALL_DOTS = {'d'};
  static final byte[] ALL_PAGES = {'p'};
  static final byte[] ALL_SEEN = {'s'};
  static final byte[] ALL_SCRATCH = {'x'};
  static final byte[] UNCHECKED = {'u'};
  static final byte[] STAMP = {'h'};

  /** Where an earlier version kept a log for each shard. */
  static final byte[] ALL_OLD_PAGES = {'l'};

  static final byte[] RESERVED_ROWS = rowsOfKeys(State.RESERVED_PREFIX);

  private static final int STAMPED = Integer.MIN_VALUE;

  private Layout() {}

  /** The entry of a row, given its position; or the start of those within a place. */
  static byte[] row(String key, Bytes position) {
    return row(key, position, 0);
  }

  private static byte[] row(String key, Bytes position, int spareBytes) {
    byte[] text = key.getBytes(UTF_8);
    byte[] entry = new byte[text.length + 2 + position.length() + spareBytes];
    entry[0] = 'r';
    System.arraycopy(text, 0, entry, 1, text.length);
    position.copyTo(entry, text.length + 2);
    return entry;
  }

  static byte[] scratch(String key, Bytes place) {
    byte[] entry = row(key, place);
    entry[0] = ALL_SCRATCH[0];
    return entry;
  }

  static byte[] entry(Row row) {
    byte[] entry = row(row.key(), row.place(), Long.BYTES);
    ByteBuffer.wrap(entry).putLong(entry.length - Long.BYTES, row.writer());
    return entry;
  }

  /** The start of the rows of all keys with a prefix. */
  static byte[] rowsOfKeys(String prefix) {
    return ('r' + prefix).getBytes(UTF_8);
  }

  /** The start of the rows of the keys that follow this one. */
  static byte[] rowsAfter(String key) {
    return rowsOfKeys(key + '\1');
  }

  static byte[] rowValue(Row row) {
    byte[] value = new byte[Integer.BYTES + row.stamp().length() + row.value().length()];
    ByteBuffer.wrap(value).putInt(row.counter() | (row.isStamped() ? STAMPED : 0));
    row.stamp().copyTo(value, Integer.BYTES);
    row.value().copyTo(value, Integer.BYTES + row.stamp().length());
    return value;
  }

  static String keyOf(byte[] rowEntry) {
    return new String(rowEntry, 1, nul(rowEntry, 1) - 1, UTF_8);
  }

  static String typeOf(byte[] rowEntry) {
    int start = nul(rowEntry, 1) + 1;
    return new String(rowEntry, start, nul(rowEntry, start) - start, UTF_8);
  }

  /** Whether a row's entry has the type of a place. Its key ends where {@code start} does. */
  static boolean hasType(byte[] rowEntry, byte[] start, Bytes place) {
    for (int i = 0; rowEntry[start.length + i] == place.get(i); i++) {
      if (place.get(i) == 0) {
        return true;
      }
    }
    return false;
  }

  /** The start of the rows of an entry's key. */
  static byte[] startOfKey(byte[] rowEntry) {
    return Arrays.copyOf(rowEntry, nul(rowEntry, 1) + 1);
  }

  static long writer(byte[] rowEntry) {
    return ByteBuffer.wrap(rowEntry).getLong(rowEntry.length - Long.BYTES);
  }

  static int counter(byte[] rowValue) {
    return ByteBuffer.wrap(rowValue).getInt() & ~STAMPED;
  }

  static Row decodeRow(byte[] entry, byte[] value) {
    boolean stamped = (ByteBuffer.wrap(value).getInt() & STAMPED) != 0;
    Bytes stamp =
        stamped
            ? Bytes.copyOf(value, Integer.BYTES, Stamp.lengthAt(value, Integer.BYTES))
            : Bytes.EMPTY;
    int valueAt = Integer.BYTES + stamp.length();
    return decodeRow(
        entry, counter(value), Bytes.copyOf(value, valueAt, value.length - valueAt), stamp);
  }

  static Row decodeRow(byte[] entry, int counter, Bytes value, Bytes stamp) {
    int placeAt = nul(entry, 1) + 1;
    Bytes place = Bytes.copyOf(entry, placeAt, entry.length - Long.BYTES - placeAt);
    return new Row(keyOf(entry), place, writer(entry), counter, value, stamp);
  }

  private static int nul(byte[] entry, int from) {
    int at = from;
    while (entry[at] != 0) {
      at++;
    }
    return at;
  }

  static byte[] dot(int shard, long writer, int counter) {
    var out = ByteBuffer.allocate(15).put(ALL_DOTS);
    return out.putChar((char) shard).putLong(writer).putInt(counter).array();
  }

  static byte[] seen(int shard) {
    return ByteBuffer.allocate(3).put(ALL_SEEN).putChar((char) shard).array();
  }

  static byte[] page(long number) {
    return ByteBuffer.allocate(9).put(ALL_PAGES).putLong(number).array();
  }

  static long pageNumber(byte[] pageEntry) {
    return ByteBuffer.wrap(pageEntry).getLong(1);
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
