package dev.troupe.state.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.ByteSink;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence.Point;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an entity's later runs must know of one of its deltas. Its dots are never changed.
 *
 * @param point where the delta lies in the entity's history
 * @param written the dots of all its rows, the hidden ones too
 * @param rows the elements and values that it adds
 * @param fenced the scopes of its fences
 * @param replaced the rows that were live when it removed them
 * @param alone the value that a {@code set} would have stored, had the register been empty before
 *     the entity's noted writes. Empty if that is the value of the first row
 */
record Note(
    String key,
    Point point,
    Dots written,
    List<Row> rows,
    List<Bytes> fenced,
    Dots replaced,
    Bytes alone) {
  /** Whether a place lies within one of its fences. */
  boolean fences(Bytes place) {
    for (Bytes scope : fenced) {
      if (Places.isWithin(place, scope)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has a register's value at a place that may be shared with another key. */
  boolean setsWithoutAFence() {
    return !rows.isEmpty()
        && rows.getFirst().value().length() > 0
        && !fences(rows.getFirst().place());
  }

  Bytes valueAlone() {
    return alone.length() > 0 ? alone : rows.getFirst().value();
  }

  /** Each delta has a dot that no other has. */
  boolean isOfTheDeltaOf(Note other) {
    return point.equals(other.point) && written.encode().equals(other.written.encode());
  }

  /**
   * Whether it can take the place of another note of its key. Its delta may never arrive, so it
   * must name each place at which a later run has to fence the other's rows.
   */
  boolean supersedes(Note other) {
    return !fenced.isEmpty()
        && other.point.compareTo(point) < 0
        && (!other.rows.isEmpty() || (rows.isEmpty() && !other.fenced.isEmpty()))
        && other.places().allMatch(fenced::contains)
        && other.rows.stream().allMatch(Row::isStamped);
  }

  /** Where it writes or fences. */
  private Stream<Bytes> places() {
    return Stream.concat(fenced.stream(), rows.stream().map(row -> Omissions.leafOf(row.place())));
  }

  /** This note in the place of one that it supersedes. */
  Note after(Note earlier) {
    if (!replaced.containsAll(Dots.of(earlier.rows))) {
      return this; // Another writer came between the two.
    }
    var both = new Dots();
    both.addAll(replaced);
    both.addAll(earlier.replaced);
    return new Note(key, point, written, rows, fenced, both, alone);
  }

  Bytes encode() {
    var out = new ByteSink();
    write(out, Bytes.copyOf(key.getBytes(UTF_8)));
    out.writeLong(point.token()).writeLong(point.writer()).writeVarint(point.counter());
    write(out, written.encode()).writeVarint(rows.size());
    for (Row row : rows) {
      write(out, row.place()).writeLong(row.writer()).writeVarint(row.counter());
      write(write(out, row.value()), row.stamp());
    }
    out.writeVarint(fenced.size());
    fenced.forEach(scope -> write(out, scope));
    return write(write(out, replaced.encode()), alone).toBytes();
  }

  static Note decode(ByteBuffer in) {
    String key = new String(read(in).toArray(), UTF_8);
    var point = new Point(in.getLong(), in.getLong(), Varints.read(in));
    Dots written = Dots.decode(read(in));
    var rows = new ArrayList<Row>();
    for (int left = Varints.read(in); left > 0; left--) {
      rows.add(new Row(key, read(in), in.getLong(), Varints.read(in), read(in), read(in)));
    }
    var fenced = new ArrayList<Bytes>();
    for (int left = Varints.read(in); left > 0; left--) {
      fenced.add(read(in));
    }
    return new Note(key, point, written, rows, fenced, Dots.decode(read(in)), read(in));
  }

  private static ByteSink write(ByteSink out, Bytes bytes) {
    return out.writeVarint(bytes.length()).write(bytes);
  }

  private static Bytes read(ByteBuffer in) {
    byte[] bytes = new byte[Varints.read(in)];
    in.get(bytes);
    return Bytes.copyOf(bytes);
  }
}
