package dev.troupe.state.read;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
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
  private static final byte[][] NONE = {};
  private static final Comparator<byte[]> BY_POSITION =
      (one, other) ->
          Arrays.compareUnsigned(one, HEADER, positionEnd(one), other, HEADER, positionEnd(other));

  private final Subject subject;
  private byte[][] few = NONE;
  private @Nullable NavigableMap<byte[], byte[]> many;

  RowSet(Subject subject) {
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
    } else {
      few =
          Stream.of(few).filter(row -> BY_POSITION.compare(row, probe) != 0).toArray(byte[][]::new);
    }
  }

  /** Whether this very row is here, and not another at its position. */
  boolean holds(Row row) {
    Row held = get(row.position());
    return held != null && held.counter() == row.counter();
  }

  Stream<Row> all() {
    return (many != null ? many.values().stream() : Stream.of(few)).map(this::unpack);
  }

  Stream<Row> within(Bytes scope) {
    if (many == null) {
      return all().filter(row -> Places.isWithin(row.place(), scope));
    }
    return many.tailMap(probe(scope)).values().stream()
        .map(this::unpack)
        .takeWhile(row -> Places.isWithin(row.place(), scope));
  }

  private byte[] probe(Bytes position) {
    ByteBuffer rest = afterScope(position);
    var out = ByteBuffer.allocate(HEADER + rest.remaining());
    return out.putChar((char) rest.remaining()).put(rest).array();
  }

  private byte[] pack(Row row) {
    ByteBuffer place = afterScope(row.place());
    int position = place.remaining() + Long.BYTES;
    return ByteBuffer.allocate(HEADER + position + Integer.BYTES + row.value().length())
        .putChar((char) position)
        .put(place)
        .putLong(row.writer())
        .putInt(row.counter())
        .put(row.value().asBuffer())
        .array();
  }

  private ByteBuffer afterScope(Bytes place) {
    assert Places.isWithin(place, subject.scope()) : "a feed brings only rows within its scope";
    return place.asBuffer().position(subject.scope().length());
  }

  private Row unpack(byte[] packed) {
    int writerAt = positionEnd(packed) - Long.BYTES;
    int valueAt = writerAt + Long.BYTES + Integer.BYTES;
    var place = ByteBuffer.allocate(subject.scope().length() + writerAt - HEADER);
    place.put(subject.scope().asBuffer()).put(packed, HEADER, writerAt - HEADER);
    var in = ByteBuffer.wrap(packed).position(writerAt);
    return new Row(
        subject.key(),
        Bytes.copyOf(place.array()),
        in.getLong(),
        in.getInt(),
        Bytes.copyOf(packed, valueAt, packed.length - valueAt));
  }

  private static int positionEnd(byte[] packed) {
    return HEADER + ((packed[0] & 0xff) << Byte.SIZE | (packed[1] & 0xff));
  }
}
