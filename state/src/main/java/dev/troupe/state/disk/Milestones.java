package dev.troupe.state.disk;

import java.nio.ByteBuffer;
import java.util.LongSummaryStatistics;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * Numbered entries among the commits, which show a hole in the middle of a database's history. If
 * the end of its manifest is lost, RocksDB silently forgets the newest tables, and goes on with the
 * log that followed them.
 *
 * <p>Invariant: the first commit after each opening has a milestone, and so has every stretch that
 * is long enough to fill a table. The last thousand are kept, under keys that start with 0xFF.
 */
final class Milestones {
  static final byte PREFIX = (byte) 0xFF;
  private static final int KEPT = 1024;
  private static final int BYTES_BETWEEN = 256 << 10;

  private long last;
  private long bytesSince = BYTES_BETWEEN;
  private final boolean hasHole;

  /** Reads those of a database. */
  Milestones(RocksDB database) throws RocksDBException {
    var found = new LongSummaryStatistics();
    try (RocksIterator entries = database.newIterator()) {
      for (entries.seek(new byte[] {PREFIX}); entries.isValid(); entries.next()) {
        found.accept(ByteBuffer.wrap(entries.value()).getLong());
      }
      entries.status();
    }
    last = Math.max(0, found.getMax());
    hasHole = found.getCount() < Math.min(last, KEPT) || found.getMin() <= last - KEPT;
  }

  /** Whether any was missing. */
  boolean hasHole() {
    return hasHole;
  }

  /** Adds the next to a commit, if it is due. If that commit fails, they must be read anew. */
  void addTo(WriteBatch batch) throws RocksDBException {
    bytesSince += batch.getDataSize();
    if (bytesSince >= BYTES_BETWEEN) {
      bytesSince = 0;
      last++;
      batch.put(
          ByteBuffer.allocate(1 + Short.BYTES).put(PREFIX).putShort((short) (last % KEPT)).array(),
          ByteBuffer.allocate(Long.BYTES).putLong(last).array());
    }
  }
}
