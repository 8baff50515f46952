package dev.troupe.state.disk;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Numbered files beside a table, which are written in place. A sync of such a write costs the file
 * system no record of its own. They are set aside together with the table.
 *
 * <p>One thread may {@link #write} and {@link #mark} while another clears or deletes other
 * segments. The methods block, and throw {@link StorageException}.
 */
public interface Segments {
  /** Writes begin and end at multiples of this, so a torn one harms no other. */
  int sectorBytes();

  /** The size of one that was cleared. A write may go beyond it. */
  int segmentBytes();

  /** A number other than 0 that no other store has, and that cannot be guessed. */
  long newIdentity();

  /** The numbers of those that exist. */
  List<Integer> list();

  /** All of one. That may include a write which has failed, and which a crash would undo. */
  byte[] read(int segment);

  /**
   * Returns once the sectors are synced. A segment that is missing or too short grows, which is
   * slower. A failure or a crash may leave any part of them.
   */
  void write(int segment, int offset, ByteBuffer sectors);

  /**
   * Leaves a segment at its size and all zeros, and returns once that is synced. It is made if it
   * is missing.
   *
   * @param dirtyBytes from here on it is known to be zeros, as far as it exists
   */
  void clear(int segment, int dirtyBytes);

  /** Gives its room back. A crash may undo that. */
  void delete(int segment);

  /** The last {@link #mark}, or an earlier one after a power cut. It is 0 if none is known. */
  long marked();

  /** Notes how far the synced writes have come, in a place that they do not share. */
  void mark(long number);
}
