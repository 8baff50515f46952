package dev.troupe.state.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;

/**
 * Reads a closed store, to find out how far it has really come, and changes none of its data. The
 * marks of a store for bulk are not synced, so a power cut may keep the outer one and lose the
 * inner. But each is written after what it vouches for was synced, so a sound store's data is
 * behind neither.
 */
public final class ClosedStore implements AutoCloseable {
  /** Whoever writes the {@link Segments} knows how to read them. */
  public interface JournalReader {
    /** That of the row which it needs. */
    byte[] key();

    /** The {@linkplain Segments#mark mark} that they would have earned. */
    long endOf(byte[] row, Segments segments);
  }

  private final RocksDB database;
  private final List<ColumnFamilyHandle> families;

  private ClosedStore(RocksDB database, List<ColumnFamilyHandle> families) {
    this.database = database;
    this.families = families;
  }

  /** False too if it cannot be read. */
  static boolean hasReached(Path directory, long sequence, long journaled, JournalReader journal)
      throws IOException {
    RocksLibrary.load();
    try (ClosedStore store = open(directory, WALRecoveryMode.PointInTimeRecovery);
        var segments = new SegmentFiles(directory, new AtomicLong(), false)) {
      byte[] row = store.find(journal.key());
      return store.sequence() >= sequence
          && (row == null ? 0 : journal.endOf(row, segments)) >= journaled;
    } catch (RocksDBException | StorageException _) {
      return false;
    }
  }

  /** It has the writes that follow a damaged one in the write-ahead logs too. */
  static ClosedStore openPastDamage(Path directory) throws RocksDBException {
    return open(directory, WALRecoveryMode.SkipAnyCorruptedRecords);
  }

  private static ClosedStore open(Path directory, WALRecoveryMode recovery)
      throws RocksDBException {
    try (var options = new DBOptions()) {
      return open(directory, options.setWalRecoveryMode(recovery));
    }
  }

  /**
   * With all its families. RocksDB would pass over a write-ahead log that only the others need, and
   * so seem to have lost its writes.
   */
  static ClosedStore open(Path directory, DBOptions whole) throws RocksDBException {
    String path = directory.toString();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (var options = new Options();
        var ofEach = new ColumnFamilyOptions()) {
      List<byte[]> names = RocksDB.listColumnFamilies(options, path);
      // There are none if the manifest cannot be read. The opening then tells why.
      List<ColumnFamilyDescriptor> families =
          (names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names)
              .stream().map(name -> new ColumnFamilyDescriptor(name, ofEach)).toList();
      return new ClosedStore(RocksDB.openReadOnly(whole, path, families, handles), handles);
    }
  }

  long sequence() {
    return database.getLatestSequenceNumber();
  }

  /** See {@link Milestones}. */
  boolean hasHole() throws RocksDBException {
    return new Milestones(database).hasHole();
  }

  /** Whether it surely knows of all its tables, and of the write of that number. */
  boolean isWholeThrough(long sequence) {
    try {
      return sequence() >= sequence && !hasHole();
    } catch (RocksDBException _) {
      return false;
    }
  }

  byte @Nullable [] find(byte[] key) throws RocksDBException {
    for (ColumnFamilyHandle family : families.reversed()) {
      if (database.get(family, key) instanceof byte[] row) {
        return row;
      }
    }
    return null;
  }

  /** One for each family. The caller closes them. */
  List<RocksIterator> iterators() {
    return families.stream().map(database::newIterator).toList();
  }

  @Override
  public void close() {
    database.close();
  }
}
