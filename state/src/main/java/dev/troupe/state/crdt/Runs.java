package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.index.KeyedHash;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A mutable set of one writer's counters, as runs of consecutive numbers. That is how they are
 * held, sent and hashed. Most sets have a single run.
 *
 * <p>Invariant: the bounds rise strictly, so runs are neither empty nor adjacent.
 */
final class Runs {
  /** No counter is as high. */
  static final int END = Integer.MAX_VALUE;

  /** So few runs are quicker to add one by one than to merge. */
  private static final int FEW = 8;

  private static final int[] NONE = {};

  /** For each run its start, and the first counter after it. */
  private int[] bounds = NONE;

  private int length;

  /** The counters from {@code start} up to, but without, {@code end}. */
  static Runs of(int start, int end) {
    var runs = new Runs();
    runs.add(start, end);
    return runs;
  }

  static Runs read(ByteBuffer in) {
    var runs = new Runs();
    int end = 0;
    for (int count = Varints.read(in); count > 0; count = Varints.read(in)) {
      int start = Math.addExact(end, Varints.read(in));
      end = Math.addExact(start, count);
      runs.add(start, end);
    }
    return runs;
  }

  /** Writes each run as its length and the gap before it, and then a zero. */
  void write(ByteSink out) {
    for (int run = 0; run < size(); run++) {
      out.writeVarint(end(run) - start(run));
      out.writeVarint(start(run) - (run == 0 ? 0 : end(run - 1)));
    }
    out.writeVarint(0);
  }

  boolean isEmpty() {
    return length == 0;
  }

  /** How many runs there are. */
  int size() {
    return length / 2;
  }

  int start(int run) {
    return bounds[2 * run];
  }

  /** The first counter after a run. */
  int end(int run) {
    return bounds[2 * run + 1];
  }

  /** How many counters there are. */
  long count() {
    long count = 0;
    for (int run = 0; run < size(); run++) {
      count += end(run) - start(run);
    }
    return count;
  }

  boolean contains(int counter) {
    return boundsUpTo(counter) % 2 == 1;
  }

  /** Adds the counters from {@code start} up to, but without, {@code end}. */
  void add(int start, int end) {
    if (start >= end) {
      return;
    }
    // The bounds within the new run go. Each of its own is needed unless it touches another run.
    int from = boundsUpTo(start - 1);
    int to = boundsUpTo(end);
    int keptAt = from + 2 - from % 2 - to % 2;
    int newLength = keptAt + length - to;
    int[] old = bounds;
    if (newLength > old.length || 4 * newLength < old.length) {
      bounds = Arrays.copyOf(old, newLength + newLength / 4 * 2);
    }
    System.arraycopy(old, to, bounds, keptAt, length - to);
    if (from % 2 == 0) {
      bounds[from] = start;
    }
    if (to % 2 == 0) {
      bounds[keptAt - 1] = end;
    }
    length = newLength;
  }

  void addAll(Runs other) {
    if (other.size() <= FEW) {
      for (int run = 0; run < other.size(); run++) {
        add(other.start(run), other.end(run));
      }
      return;
    }
    var union = new Runs();
    for (int own = 0, theirs = 0; own < size() || theirs < other.size(); ) {
      if (theirs == other.size() || (own < size() && start(own) < other.start(theirs))) {
        union.add(start(own), end(own++));
      } else {
        union.add(other.start(theirs), other.end(theirs++));
      }
    }
    bounds = union.bounds;
    length = union.length;
  }

  /** Those that are not in {@code other}, which may have far more runs at little cost. */
  Runs without(Runs other) {
    return select(other, 0);
  }

  /** Those that are also in {@code other}, which may have far more runs at little cost. */
  Runs within(Runs other) {
    return select(other, 1);
  }

  /** A counter is in {@code other} if an odd number of its bounds lie at or before the counter. */
  private Runs select(Runs other, int parity) {
    var selected = new Runs();
    for (int run = 0; run < size(); run++) {
      int from = start(run);
      for (int next = other.boundsUpTo(from); from < end(run); next++) {
        int to = next < other.length ? Math.min(other.bounds[next], end(run)) : end(run);
        if (next % 2 == parity) {
          selected.add(from, to);
        }
        from = to;
      }
    }
    return selected;
  }

  /** The lowest {@code limit} counters. */
  Runs first(long limit) {
    var first = new Runs();
    long room = limit;
    for (int run = 0; run < size() && room > 0; run++) {
      int count = (int) Math.min(room, end(run) - start(run));
      first.add(start(run), start(run) + count);
      room -= count;
    }
    return first;
  }

  Runs copy() {
    var copy = new Runs();
    copy.bounds = Arrays.copyOf(bounds, length);
    copy.length = length;
    return copy;
  }

  /** How many bounds are at most {@code counter}. Most questions are about the newest run. */
  private int boundsUpTo(int counter) {
    if (length == 0 || counter >= bounds[length - 2]) {
      return length == 0 || counter >= bounds[length - 1] ? length : length - 1;
    }
    int found = Arrays.binarySearch(bounds, 0, length, counter);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** Of all the counters. */
  long hash(long salt) {
    return hash(salt, 0, 0, END);
  }

  /**
   * Of the counters from {@code from} up to {@code to}, none of which is before {@code firstRun}.
   */
  long hash(long salt, int firstRun, int from, int to) {
    long sum = 0;
    for (int run = firstRun; run < size() && start(run) < to; run++) {
      sum += hash(salt, Math.max(from, start(run)), Math.min(to, end(run)));
    }
    return sum;
  }

  /**
   * The sum of a random weight for each counter, so the hash of a union is the sum of the hashes.
   * The weights are differences, so a run of any length costs two steps.
   */
  static long hash(long salt, int start, int end) {
    return KeyedHash.scramble(salt + end * 0x9e3779b97f4a7c15L)
        - KeyedHash.scramble(salt + start * 0x9e3779b97f4a7c15L);
  }
}
