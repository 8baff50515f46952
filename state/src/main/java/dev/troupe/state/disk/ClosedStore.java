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

/**
 * Finds out how far a closed store has really come, and changes none of its data. The marks of a
 * store for bulk are not synced, so a power cut may keep the outer one and lose the inner. But each
 * is written after what it vouches for was synced, so a sound store's data is behind neither.
 */
public final class ClosedStore {
  /** Whoever writes the {@link Segments} knows how to read them. */
  public interface JournalReader {
    /** That of the row which it needs. */
    byte[] key();

    /** The {@linkplain Segments#mark mark} that they would have earned. */
    long endOf(byte[] row, Segments segments);
  }

  private ClosedStore() {}

  /** False too if it cannot be read. */
  static boolean hasReached(Path directory, long sequence, long journaled, JournalReader journal)
      throws IOException {
    RocksLibrary.load();
    String path = directory.toString();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (var options = new Options();
        var whole = new DBOptions();
        var ofEach = new ColumnFamilyOptions()) {
      List<ColumnFamilyDescriptor> families =
          RocksDB.listColumnFamilies(options, path).stream()
              .map(name -> new ColumnFamilyDescriptor(name, ofEach))
              .toList();
      try (RocksDB database = RocksDB.openReadOnly(whole, path, families, handles);
          var segments = new SegmentFiles(directory, new AtomicLong(), false)) {
        byte[] row = find(database, handles, journal.key());
        return database.getLatestSequenceNumber() >= sequence
            && (row == null ? 0 : journal.endOf(row, segments)) >= journaled;
      }
    } catch (RocksDBException | StorageException _) {
      return false;
    }
  }

  private static byte @Nullable [] find(
      RocksDB database, List<ColumnFamilyHandle> families, byte[] key) throws RocksDBException {
    for (ColumnFamilyHandle family : families.reversed()) {
      if (database.get(family, key) instanceof byte[] row) {
        return row;
      }
    }
    return null;
  }
}
