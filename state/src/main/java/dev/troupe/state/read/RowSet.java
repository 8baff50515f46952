package dev.troupe.state.read;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one key, in order of position. A node may hold one of these for each of its processes, so
 * a row is packed into a single array, without the subject's scope with which all places begin, and
 * a few rows are kept without a tree.
 */
final class RowSet {
  private static final int FEW = 64;
  private static final int HEADER = Character.BYTES;

  /** If a row's counter has this bit, its stamp comes before its value. */
  private static final int STAMPED = Integer.MIN_VALUE;

  private static final byte[][] NONE = {};
  private static final Comparator<byte[]> BY_POSITION =
      (one, other) ->
          Arrays.compareUnsigned(one, HEADER, positionEnd(one), other, HEADER, positionEnd(other));

  private final MirrorSubject subject;
  private byte[][] few = NONE;
  private @Nullable NavigableMap<byte[], byte[]> many;

  RowSet(MirrorSubject subject) {
    this.subject = subject;
  }

  @Nullable Row get(Bytes position) {
    byte[] probe = probe(position);
    if (many != null) {
      byte[] packed = many.get(probe);
      return packed == null ? null : unpack(packed);
    }
    int index = Arrays.binarySearch(few, probe, BY_POSITION);
    return index < 0 ? null : unpack(few[index]);
  }

  /** Replaces whatever is at the row's position. */
  void put(Row row) {
    byte[] packed = pack(row);
    if (many != null) {
      many.remove(packed);
      many.put(packed, packed);
      return;
    }
    int index = Arrays.binarySearch(few, packed, BY_POSITION);
    if (index < 0) {
      index = -index - 1;
      few = Arrays.copyOf(few, few.length + 1);
      System.arraycopy(few, index, few, index + 1, few.length - index - 1);
    }
    few[index] = packed;
    if (few.length > FEW) {
      var tree = new TreeMap<byte[], byte[]>(BY_POSITION);
      Stream.of(few).forEach(each -> tree.put(each, each));
      many = tree;
      few = NONE;
    }
  }

  void remove(Bytes position) {
    byte[] probe = probe(position);
    if (many != null) {
      many.remove(probe);
      return;
    }
    int index = Arrays.binarySearch(few, probe, BY_POSITION);
    if (index >= 0) {
      byte[][] rest = Arrays.copyOf(few, few.length - 1);
      System.arraycopy(few, index + 1, rest, index, rest.length - index);
      few = rest;
    }
  }

  /** Whether this very row is here, and not another at its position. */
  boolean holds(Row row) {
    Row held = get(row.position());
    return held != null && held.counter() == row.counter();
  }

  /** A new list of all rows. */
  List<Row> all() {
    return within(subject.scope());
  }

  /** A new list of the rows within a place. */
  List<Row> within(Bytes scope) {
    byte[] probe = probe(scope);
    var rows = new ArrayList<Row>(2);
    for (byte[] packed : many != null ? many.tailMap(probe).values() : Arrays.asList(few)) {
      if (positionEnd(packed) - Long.BYTES >= probe.length
          && Arrays.equals(packed, HEADER, probe.length, probe, HEADER, probe.length)) {
        rows.add(unpack(packed));
      } else if (BY_POSITION.compare(packed, probe) > 0) {
        break;
      }
    }
    return rows;
  }

  private byte[] probe(Bytes position) {
    return start(position, 0, 0);
  }

  /** Only the readers of a register look at stamps, and only its rows have both one and a value. */
  private byte[] pack(Row row) {
    int valueLength = row.value().length();
    Bytes stamp = valueLength > 0 ? row.stamp() : Bytes.EMPTY;
    byte[] packed = start(row.place(), Long.BYTES, Integer.BYTES + stamp.length() + valueLength);
    int writerAt = positionEnd(packed) - Long.BYTES;
    ByteBuffer.wrap(packed)
        .putLong(writerAt, row.writer())
        .putInt(writerAt + Long.BYTES, row.counter() | (stamp.length() > 0 ? STAMPED : 0));
    stamp.copyTo(packed, packed.length - valueLength - stamp.length());
    row.value().copyTo(packed, packed.length - valueLength);
    return packed;
  }

  /**
   * An array with the header and the place, and with room for the rest of the position and more.
   */
  private byte[] start(Bytes place, int restOfPosition, int more) {
    assert Places.isWithin(place, subject.scope()) : "a feed brings only rows within its scope";
    int skipped = subject.scope().length();
    int position = place.length() - skipped + restOfPosition;
    byte[] packed = new byte[HEADER + position + more];
    packed[0] = (byte) (position >>> Byte.SIZE);
    packed[1] = (byte) position;
    for (int i = skipped; i < place.length(); i++) {
      packed[HEADER + i - skipped] = place.get(i);
    }
    return packed;
  }

  private Row unpack(byte[] packed) {
    int writerAt = positionEnd(packed) - Long.BYTES;
    int stampAt = writerAt + Long.BYTES + Integer.BYTES;
    Bytes scope = subject.scope();
    byte[] place = new byte[scope.length() + writerAt - HEADER];
    scope.copyTo(place, 0);
    System.arraycopy(packed, HEADER, place, scope.length(), writerAt - HEADER);
    var in = ByteBuffer.wrap(packed);
    int counter = in.getInt(writerAt + Long.BYTES);
    int valueAt = stampAt + ((counter & STAMPED) != 0 ? Stamp.lengthAt(packed, stampAt) : 0);
    return new Row(
        subject.key(),
        Bytes.copyOf(place),
        in.getLong(writerAt),
        counter & ~STAMPED,
        Bytes.copyOf(packed, valueAt, packed.length - valueAt),
        valueAt == stampAt ? Bytes.EMPTY : Bytes.copyOf(packed, stampAt, valueAt - stampAt));
  }

  private static int positionEnd(byte[] packed) {
    return HEADER + ((packed[0] & 0xff) << Byte.SIZE | (packed[1] & 0xff));
  }
}
