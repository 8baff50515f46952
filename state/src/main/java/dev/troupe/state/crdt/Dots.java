package dev.troupe.state.crdt;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A mutable set of dots of one shard.
 *
 * <p>Invariant: the writers are in order, and each has at least one counter.
 */
public final class Dots {
  /** Walks over dots in order, starting before the first. The set must not change meanwhile. */
  public static final class Cursor {
    private final Dots dots;
    private int index;
    private int run;
    private int counter = -1;

    private Cursor(Dots dots) {
      this.dots = dots;
    }

    /** Moves to the next dot, if there is one. */
    public boolean advance() {
      for (; index < dots.length; index++, run = 0, counter = -1) {
        for (Runs runs = dots.counters[index]; run < runs.size(); run++) {
          if (counter + 1 < runs.end(run)) {
            counter = Math.max(counter + 1, runs.start(run));
            return true;
          }
        }
      }
      return false;
    }

    /** Of the current dot. */
    public long writer() {
      return dots.writers[index];
    }

    /** Of the current dot. */
    public int counter() {
      return counter;
    }
  }

  private static final long[] NO_WRITERS = {};
  private static final Runs[] NO_COUNTERS = {};

  /** It stands in for the counters of any other writer, and must not be changed. */
  private static final Runs NONE = new Runs();

  private long[] writers = NO_WRITERS;
  private Runs[] counters = NO_COUNTERS;
  private int length;

  /** Reads what {@link #encode} wrote. */
  public static Dots decode(Bytes encoded) {
    var dots = new Dots();
    if (encoded.length() > 0) {
      for (ByteBuffer in = encoded.asBuffer(); in.hasRemaining(); ) {
        dots.take(in.getLong(), Runs.read(in));
      }
    }
    return dots;
  }

  /** One dot. */
  public static Dots of(long writer, int counter) {
    return range(writer, counter, counter + 1);
  }

  /** A writer's dots with the counters from {@code from} up to, but without, {@code to}. */
  public static Dots range(long writer, int from, int to) {
    var dots = new Dots();
    dots.take(writer, Runs.of(from, to));
    return dots;
  }

  /** The dots of some rows. */
  public static Dots of(List<Row> rows) {
    var dots = new Dots();
    for (int i = 0; i < rows.size(); i++) {
      dots.add(rows.get(i).writer(), rows.get(i).counter());
    }
    return dots;
  }

  /** A few bytes for each run of consecutive dots, and none at all for no dots. */
  public Bytes encode() {
    if (length == 0) {
      return Bytes.EMPTY;
    }
    var out = new ByteSink();
    for (int i = 0; i < length; i++) {
      counters[i].write(out.writeLong(writers[i]));
    }
    return out.toBytes();
  }

  /** Adds one dot. */
  public void add(long writer, int counter) {
    int index = indexOf(writer);
    if (index >= 0) {
      counters[index].add(counter, counter + 1);
    } else {
      insert(-index - 1, writer, Runs.of(counter, counter + 1));
    }
  }

  /** Adds the dots of {@code other}. */
  public void addAll(Dots other) {
    for (int i = 0; i < other.length; i++) {
      take(other.writers[i], other.counters[i].copy());
    }
  }

  /** Takes out the dots of {@code other}. */
  public void removeAll(Dots other) {
    Dots rest = without(other);
    writers = rest.writers;
    counters = rest.counters;
    length = rest.length;
  }

  /** The dots that are not in {@code other}, which may be far larger at little cost. */
  public Dots without(Dots other) {
    var rest = new Dots();
    for (int i = 0; i < length; i++) {
      rest.take(writers[i], counters[i].without(other.of(writers[i])));
    }
    return rest;
  }

  /** The dots that are also in {@code other}, which may be far larger at little cost. */
  public Dots intersection(Dots other) {
    var both = new Dots();
    for (int i = 0; i < length; i++) {
      both.take(writers[i], counters[i].within(other.of(writers[i])));
    }
    return both;
  }

  /** The dots of some writers. */
  public Dots ofWriters(LongPredicate wanted) {
    var some = new Dots();
    for (int i = 0; i < length; i++) {
      if (wanted.test(writers[i])) {
        some.take(writers[i], counters[i].copy());
      }
    }
    return some;
  }

  /** The first {@code limit} of them. */
  public Dots first(long limit) {
    var first = new Dots();
    long room = limit;
    for (int i = 0; i < length && room > 0; i++) {
      Runs some = counters[i].first(room);
      room -= some.count();
      first.take(writers[i], some);
    }
    return first;
  }

  /** Whether one dot is among these. */
  public boolean contains(long writer, int counter) {
    return of(writer).contains(counter);
  }

  /** Whether all of {@code other} are among these. */
  public boolean containsAll(Dots other) {
    return other.without(this).isEmpty();
  }

  /** Whether there are none. */
  public boolean isEmpty() {
    return length == 0;
  }

  /** How many there are. */
  public long size() {
    long size = 0;
    for (int i = 0; i < length; i++) {
      size += counters[i].count();
    }
    return size;
  }

  /** A walk over these dots. */
  public Cursor cursor() {
    return new Cursor(this);
  }

  /** How many writers have dots here. */
  public int writerCount() {
    return length;
  }

  long writerAt(int index) {
    return writers[index];
  }

  Runs countersAt(int index) {
    return counters[index];
  }

  /** A writer's counters, which the caller must not change. */
  Runs of(long writer) {
    int index = indexOf(writer);
    return index >= 0 ? counters[index] : NONE;
  }

  /** Adds some of a writer's counters. They may become part of this set, and change with it. */
  void take(long writer, Runs more) {
    if (!more.isEmpty()) {
      int index = indexOf(writer);
      if (index >= 0) {
        counters[index].addAll(more);
      } else {
        insert(-index - 1, writer, more);
      }
    }
  }

  private int indexOf(long writer) {
    return Arrays.binarySearch(writers, 0, length, writer);
  }

  private void insert(int index, long writer, Runs runs) {
    if (length == writers.length) {
      writers = Arrays.copyOf(writers, length + 1 + length / 2);
      counters = Arrays.copyOf(counters, writers.length);
    }
    System.arraycopy(writers, index, writers, index + 1, length - index);
    System.arraycopy(counters, index, counters, index + 1, length - index);
    writers[index] = writer;
    counters[index] = runs;
    length++;
  }
}
