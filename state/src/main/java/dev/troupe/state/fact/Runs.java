package dev.troupe.state.fact;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.roaringbitmap.CharIterator;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;

/** One writer's counters as runs of consecutive numbers, which is how they are sent and hashed. */
final class Runs {
  /** No counter is as high. */
  static final int END = Integer.MAX_VALUE;

  /** For each run its start, and the first counter after it. */
  private int[] bounds = new int[4];

  private int length;

  /** Goes through the bitmap's containers, as searching it for each run costs ten times as much. */
  Runs(RoaringBitmap counters) {
    for (ContainerPointer at = counters.getContainerPointer();
        at.getContainer() != null;
        at.advance()) {
      int base = at.key() << Character.SIZE;
      if (at.getContainer() instanceof RunContainer runs) {
        for (int run = 0; run < runs.numberOfRuns(); run++) {
          add(base + runs.getValue(run), runs.getLength(run) + 1);
        }
      } else {
        for (CharIterator each = at.getContainer().getCharIterator(); each.hasNext(); ) {
          add(base + each.next(), 1);
        }
      }
    }
  }

  private void add(int start, int count) {
    if (length == 0 || bounds[length - 1] != start) {
      bounds = length < bounds.length ? bounds : Arrays.copyOf(bounds, length * 2);
      bounds[length] = start;
      length += 2;
    }
    bounds[length - 1] = start + count;
  }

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
    return mix(salt + end * 0x9e3779b97f4a7c15L) - mix(salt + start * 0x9e3779b97f4a7c15L);
  }

  /** The finalizer of SplitMix64. */
  static long mix(long number) {
    long mixed = (number ^ (number >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  /** Writes each run as its length and the gap before it, and then a zero. */
  void write(ByteArrayOutputStream out) {
    for (int run = 0; run < size(); run++) {
      Varints.write(out, end(run) - start(run));
      Varints.write(out, start(run) - (run == 0 ? 0 : end(run - 1)));
    }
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
