package dev.troupe.state.crdt;

import java.util.Arrays;

/**
 * Writers whose dots have been seen from the first up to some counter, and are all removed. One
 * takes only 12 bytes here, until its {@link Retirement}.
 *
 * <p>Invariant: the writers are in order. One whose end is 0 is no longer among them.
 */
final class SpentWriters {
  static final SpentWriters NONE = new SpentWriters(new long[0], new int[0]);

  private final long[] writers;
  private final int[] ends;
  private int count;

  /** For each writer, {@code ends} has the first counter that was not seen. */
  SpentWriters(long[] writers, int[] ends) {
    this.writers = writers;
    this.ends = ends;
    count = writers.length;
  }

  int count() {
    return count;
  }

  /** How many indexes there are, including those of writers that were taken out. */
  int length() {
    return writers.length;
  }

  long writerAt(int index) {
    return writers[index];
  }

  int endAt(int index) {
    return ends[index];
  }

  /** The first counter of a writer that is not among these. */
  int end(long writer) {
    int index = Arrays.binarySearch(writers, writer);
    return index < 0 ? 0 : ends[index];
  }

  /** Takes a writer out, and returns its {@link #end}. */
  int take(long writer) {
    int end = end(writer);
    if (end > 0) {
      ends[Arrays.binarySearch(writers, writer)] = 0;
      count--;
    }
    return end;
  }

  /** Those of {@code dots} that are not among these. It may be that same set. */
  Dots takenFrom(Dots dots) {
    var spent = new Dots();
    for (int i = 0; count > 0 && i < dots.writerCount(); i++) {
      if (end(dots.writerAt(i)) > 0) {
        spent.take(dots.writerAt(i), Runs.of(0, end(dots.writerAt(i))));
      }
    }
    return spent.isEmpty() ? dots : dots.without(spent);
  }
}
