package dev.troupe.state.fact;

import dev.troupe.process.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** A mutable set of dots of one shard. */
public final class Dots {
  /** Walks over dots in order, starting before the first. The set must not change meanwhile. */
  public static final class Cursor {
    private final Iterator<Map.Entry<Long, RoaringBitmap>> writers;
    private IntIterator counters = new RoaringBitmap().getIntIterator();
    private long writer;
    private int counter;

    private Cursor(Dots dots) {
      writers = dots.byWriter.entrySet().iterator();
    }

    /** Moves to the next dot, if there is one. */
    public boolean advance() {
      while (!counters.hasNext()) {
        if (!writers.hasNext()) {
          return false;
        }
        var next = writers.next();
        writer = next.getKey();
        counters = next.getValue().getIntIterator();
      }
      counter = counters.next();
      return true;
    }

    /** Of the current dot. */
    public long writer() {
      return writer;
    }

    /** Of the current dot. */
    public int counter() {
      return counter;
    }
  }

  final NavigableMap<Long, RoaringBitmap> byWriter = new TreeMap<>();

  /** Reads what {@link #encode} wrote. */
  public static Dots decode(Bytes encoded) {
    var dots = new Dots();
    for (ByteBuffer in = encoded.asBuffer(); in.hasRemaining(); ) {
      dots.put(in.getLong(), Runs.read(in));
    }
    return dots;
  }

  /** One dot. */
  public static Dots of(long writer, int counter) {
    var dots = new Dots();
    dots.add(writer, counter);
    return dots;
  }

  /** A writer's dots with the counters from {@code from} up to, but without, {@code to}. */
  public static Dots range(long writer, int from, int to) {
    var dots = new Dots();
    dots.put(writer, RoaringBitmap.bitmapOfRange(from, to));
    return dots;
  }

  /** The dots of some rows. */
  public static Dots of(List<Row> rows) {
    var dots = new Dots();
    rows.forEach(row -> dots.add(row.writer(), row.counter()));
    return dots;
  }

  /** A few bytes for each run of consecutive dots, and none at all for no dots. */
  public Bytes encode() {
    var out = new ByteArrayOutputStream();
    byWriter.forEach(
        (writer, counters) -> {
          Varints.writeFixed(out, writer);
          new Runs(counters).write(out);
        });
    return Bytes.copyOf(out.toByteArray());
  }

  /** Adds one dot. */
  public void add(long writer, int counter) {
    byWriter.computeIfAbsent(writer, _ -> new RoaringBitmap()).add(counter);
  }

  /** Adds the dots of {@code other}. */
  public void addAll(Dots other) {
    other.byWriter.forEach(
        (writer, counters) ->
            byWriter.computeIfAbsent(writer, _ -> new RoaringBitmap()).or(counters));
  }

  /** Takes out the dots of {@code other}. */
  public void removeAll(Dots other) {
    other.byWriter.forEach(
        (writer, counters) -> {
          RoaringBitmap own = byWriter.remove(writer);
          if (own != null) {
            put(writer, RoaringBitmap.andNot(own, counters));
          }
        });
  }

  /** The dots that are also in {@code other}. */
  public Dots intersection(Dots other) {
    var both = new Dots();
    other.byWriter.forEach(
        (writer, counters) -> {
          RoaringBitmap own = byWriter.get(writer);
          if (own != null) {
            both.put(writer, RoaringBitmap.and(own, counters));
          }
        });
    return both;
  }

  /** Whether one dot is among these. */
  public boolean contains(long writer, int counter) {
    RoaringBitmap counters = byWriter.get(writer);
    return counters != null && counters.contains(counter);
  }

  /** Whether all of {@code other} are among these. */
  public boolean containsAll(Dots other) {
    return intersection(other).size() == other.size();
  }

  /** Keeps each run of consecutive dots in a few bytes of memory. */
  public void compact() {
    byWriter.values().forEach(RoaringBitmap::runOptimize);
    byWriter.values().forEach(RoaringBitmap::trim);
  }

  /** Whether there are none. */
  public boolean isEmpty() {
    return byWriter.isEmpty();
  }

  /** How many there are. */
  public long size() {
    return byWriter.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
  }

  /** A walk over these dots. */
  public Cursor cursor() {
    return new Cursor(this);
  }

  void put(long writer, RoaringBitmap counters) {
    if (!counters.isEmpty()) {
      byWriter.put(writer, counters);
    }
  }
}
