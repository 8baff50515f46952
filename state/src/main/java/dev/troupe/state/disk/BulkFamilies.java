package dev.troupe.state.disk;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * How a RocksDB is laid out for a stream of large values. They lie in blob files, which compactions
 * do not copy. Those that live for seconds have a column family of their own, since a blob file
 * takes its room until the last of its values is gone.
 */
final class BulkFamilies {
  private static final long MIB = 1 << 20;
  private static final long BETWEEN_RECLAIMS = Duration.ofSeconds(20).toNanos();

  /** RocksDB's default for how long a file may stay above the last level. */
  private static final Duration USUAL_TTL = Duration.ofDays(30);

  /** How many flushes a compaction waits for. */
  private static final int LASTING_FLUSHES = 8;

  private static final int BRIEF_FLUSHES = 2;

  /** Each blob file would stay open once it is read, and a full disk has tens of thousands. */
  private static final int MOST_OPEN_FILES = 1024;

  private final byte shortLived;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private boolean isReclaiming;
  private long nextReclaim = System.nanoTime();

  /** {@code shortLived} is the first byte of their keys. */
  BulkFamilies(byte shortLived) {
    this.shortLived = shortLived;
  }

  /**
   * With these, recovery stops where a write-ahead log has lost its end, so no unsynced write
   * outlives an earlier one. The Java binding has no setter for that.
   */
  static Options newOptions() {
    var named = new Properties();
    named.setProperty("track_and_verify_wals", "true");
    try (var whole = Objects.requireNonNull(DBOptions.getDBOptionsFromProps(named));
        var family = new ColumnFamilyOptions()) {
      return new Options(whole, family);
    }
  }

  /** Closing the database closes the families. */
  RocksDB open(Options options, String directory) throws RocksDBException {
    options
        .setCreateMissingColumnFamilies(true)
        // So that the milestones vouch for both.
        .setAtomicFlush(true)
        .setBytesPerSync(MIB)
        .setMaxOpenFiles(MOST_OPEN_FILES)
        .setWriteBufferSize(32 * MIB)
        .setMaxWriteBufferNumber(3)
        .setLevel0FileNumCompactionTrigger(LASTING_FLUSHES)
        .setEnableBlobFiles(true)
        .setMinBlobSize(512);
    try (var whole = new DBOptions(options);
        var brief = new ColumnFamilyOptions(options);
        var lasting = new ColumnFamilyOptions(options)) {
      brief.setLevel0FileNumCompactionTrigger(BRIEF_FLUSHES);
      lasting
          .setEnableBlobGarbageCollection(true)
          .setBlobGarbageCollectionAgeCutoff(0.05)
          .setBlobGarbageCollectionForceThreshold(0.75);
      var families =
          List.of(
              new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, lasting),
              new ColumnFamilyDescriptor(new byte[] {shortLived}, brief));
      handles.clear();
      return RocksDB.open(whole, directory, families, handles);
    }
  }

  /** RocksDB opens without one, and reports each read of it as a failure of the disk. */
  static boolean lacksBlobFile(RocksDB database, Path directory) throws RocksDBException {
    database.disableFileDeletions();
    try {
      return database.getLiveFiles(false).files.stream()
          .anyMatch(
              name ->
                  name.endsWith(".blob") && Files.notExists(Path.of(directory.toString(), name)));
    } finally {
      database.enableFileDeletions();
    }
  }

  ColumnFamilyHandle of(byte[] key) {
    return handles.get(key.length > 0 && key[0] == shortLived ? 1 : 0);
  }

  /**
   * While room is short, it has deletions compacted down to the values that they delete. Otherwise
   * only further writes lead to that, and those are being refused.
   */
  void reclaimIf(boolean isShort, RocksDB database) throws RocksDBException {
    if ((isShort || isReclaiming) && System.nanoTime() - nextReclaim >= 0) {
      nextReclaim = System.nanoTime() + BETWEEN_RECLAIMS;
      isReclaiming = isShort;
      var pace = MutableColumnFamilyOptions.builder().setTtl(isShort ? 1 : USUAL_TTL.toSeconds());
      for (ColumnFamilyHandle family : handles) {
        int usual = family == handles.getFirst() ? LASTING_FLUSHES : BRIEF_FLUSHES;
        database.setOptions(
            family, pace.setLevel0FileNumCompactionTrigger(isShort ? 1 : usual).build());
      }
      try (var options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
        database.flush(options, handles);
      }
    }
  }
}
