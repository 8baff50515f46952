package dev.troupe.state.disk;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * Numbered files beside a table, which grow at their ends and hold what its rows point to. They are
 * set aside together with the table.
 *
 * <p>One thread at a time may use a volume. The methods block, and throw {@link StorageException}.
 */
public interface Volumes {
  /** Some bytes of a volume. */
  record Range(int offset, int length) {}

  /** One of this size should grow no more. */
  int volumeBytes();

  /** The size of each that exists. */
  Map<Integer, Integer> sizes();

  /** At the offset 0 it makes the volume anew. A failure or a crash may leave any part of it. */
  void append(int volume, int offset, ByteBuffer bytes);

  /** Returns once all that was appended is synced. Another thread may use the volume meanwhile. */
  void sync(int volume);

  /** It is damage if they are not there. */
  byte[] read(int volume, Range range);

  /** Writes zeros over some ranges, and returns once those are synced. */
  void wipe(int volume, List<Range> ranges);

  /** Cuts off the end. A crash may undo that. */
  void truncate(int volume, int size);

  /** Gives its room back. A crash may undo that. */
  void delete(int volume);
}
