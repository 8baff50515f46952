package dev.troupe.state.fact;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** One writer's counters as runs of consecutive numbers, which is how they are sent and hashed. */
final class Runs {
  /** No counter is as high. */
  static final int END = Integer.MAX_VALUE;

  /** Takes the run from {@code start} up to but not including {@code end}. */
  interface Visitor {
    void visit(int start, int end);
  }

  private Runs() {}

  /** Visits the runs in order, cut to the span from {@code from} up to {@code to}. */
  static void forEach(RoaringBitmap counters, int from, int to, Visitor visitor) {
    long start = counters.nextValue(from);
    while (start >= 0 && start < to) {
      int end = (int) Math.min(to, counters.nextAbsentValue((int) start));
      visitor.visit((int) start, end);
      start = counters.nextValue(end);
    }
  }

  /**
   * The sum of a random weight for each counter, so the hash of a union is the sum of the hashes.
   * The weights are differences, so a run of any length costs two steps.
   */
  static long hash(long salt, int start, int end) {
    return mix(salt + end * 0x9e3779b97f4a7c15L) - mix(salt + start * 0x9e3779b97f4a7c15L);
  }

  static long hash(long salt, RoaringBitmap counters, int from, int to) {
    long[] sum = {0};
    forEach(counters, from, to, (start, end) -> sum[0] += hash(salt, start, end));
    return sum[0];
  }

  /** The finalizer of SplitMix64. */
  static long mix(long number) {
    long mixed = (number ^ (number >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  /** Writes each run as its length and the gap before it, and then a zero. */
  static void write(ByteArrayOutputStream out, RoaringBitmap counters) {
    int[] previousEnd = {0};
    forEach(
        counters,
        0,
        END,
        (start, end) -> {
          Varints.write(out, end - start);
          Varints.write(out, start - previousEnd[0]);
          previousEnd[0] = end;
        });
    out.write(0);
  }

  static RoaringBitmap read(ByteBuffer in) {
    var counters = new RoaringBitmap();
    long end = 0;
    for (int length = Varints.read(in); length > 0; length = Varints.read(in)) {
      long start = end + Varints.read(in);
      end = start + length;
      counters.add(start, end);
    }
    return counters;
  }
}
