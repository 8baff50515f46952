package dev.troupe.log.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where one write of the journal lies. It begins at a sector, and is padded to whole ones.
 *
 * <pre>
 * int   a CRC32C of all that follows, without the padding
 * int   its length, without the padding
 * long  the journal's identity
 * long  the number of its first change
 * int   how many changes it has
 * each change: a short for the shard, and the name and the entry, each after an int for its length
 * </pre>
 *
 * The identity is random and never leaves the disk, so no stored message can pass for a page.
 *
 * @param end the number that follows its last change
 */
record JournalPage(int segment, int offset, int length, long first, long end) {
  static final int HEADER_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;

  private static final int LENGTH = Integer.BYTES;
  private static final int IDENTITY = LENGTH + Integer.BYTES;
  private static final int FIRST = IDENTITY + Long.BYTES;
  private static final int COUNT = FIRST + Long.BYTES;

  static int padded(int length, int sectorBytes) {
    return Math.ceilDiv(length, sectorBytes) * sectorBytes;
  }

  /** Fills in the header of a page that ends at the buffer's position. */
  static void seal(ByteBuffer page, long identity, long first, long end) {
    int length = page.position();
    page.putInt(LENGTH, length).putLong(IDENTITY, identity).putLong(FIRST, first);
    page.putInt(COUNT, (int) (end - first)).putInt(0, checksum(page.array(), 0, length));
  }

  /** All the whole pages of one journal in a segment, also those behind one that is not. */
  static List<JournalPage> findAll(int segment, byte[] bytes, long identity, int sectorBytes) {
    List<JournalPage> found = new ArrayList<>();
    for (int at = 0; at < bytes.length; ) {
      if (find(segment, bytes, at, identity) instanceof JournalPage page) {
        found.add(page);
        at += padded(page.length, sectorBytes);
      } else {
        at += sectorBytes;
      }
    }
    return found;
  }

  /** That of the page with which a segment begins, or 0 unless that is whole. */
  static long identityIn(byte[] segment) {
    long identity = segment.length < HEADER_BYTES ? 0 : ByteBuffer.wrap(segment).getLong(IDENTITY);
    return find(0, segment, 0, identity) == null ? 0 : identity;
  }

  /** Null unless a whole page of that journal begins there. */
  static @Nullable JournalPage find(int segment, byte[] bytes, int at, long identity) {
    var in = ByteBuffer.wrap(bytes);
    if (bytes.length - at < HEADER_BYTES || in.getLong(at + IDENTITY) != identity) {
      return null;
    }
    int length = in.getInt(at + LENGTH);
    if (length < HEADER_BYTES
        || length > bytes.length - at
        || in.getInt(at) != checksum(bytes, at, length)) {
      return null;
    }
    long first = in.getLong(at + FIRST);
    return new JournalPage(segment, at, length, first, first + in.getInt(at + COUNT));
  }

  private static int checksum(byte[] bytes, int at, int length) {
    var sum = new CRC32C();
    sum.update(bytes, at + LENGTH, length - LENGTH);
    return (int) sum.getValue();
  }
}
