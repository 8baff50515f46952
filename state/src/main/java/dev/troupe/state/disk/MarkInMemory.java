package dev.troupe.state.disk;

import dev.troupe.cluster.host.MarksFile;
import dev.troupe.cluster.protocol.Marks;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a store's {@link Watermark} in the machine's shared memory, which outlives a process
 * and is in no copy of its disk. After a crash it shows that the store was not rolled back. Where
 * there is none, as after a power cut, the next start is in doubt about its disk. Thread-safe.
 *
 * <p>Invariant: if it names a start, that start was in no doubt about this store, and has confirmed
 * nothing beyond the mark.
 */
final class MarkInMemory {
  private static final int SEQUENCE = 0;
  private static final int INCARNATION = 1;

  private @Nullable MarksFile file;
  private Marks marks = Marks.inHeap();
  private long incarnation;

  /** The start that has crashed and left the store of that identity with all that it confirmed. */
  static Optional<Long> leftWholeBy(Path directory, String identity, long progress) {
    long[] left = fileOf(directory, identity).read();
    return Optional.of(left[INCARNATION]).filter(start -> start != 0 && left[SEQUENCE] <= progress);
  }

  /** Replaces whatever an earlier start has left. */
  synchronized void open(Path directory, String identity, long sequence) {
    close();
    file = fileOf(directory, identity);
    marks = file.create(new long[] {sequence, incarnation});
  }

  /** Call it before anything up to {@code sequence} is confirmed. */
  synchronized void set(long sequence) {
    marks.set(SEQUENCE, sequence);
  }

  /** That start is in no doubt about the store, or with 0, none is. */
  synchronized void vouch(long start) {
    incarnation = start;
    marks.set(INCARNATION, start);
  }

  synchronized void close() {
    marks.set(INCARNATION, 0);
    if (file != null) {
      file.delete();
    }
    file = null;
    marks = Marks.inHeap();
  }

  static MarksFile fileOf(Path directory, String identity) {
    return new MarksFile("troupe-mark-", 2, identity, directory);
  }
}
