package dev.troupe.state.disk;

import java.nio.charset.StandardCharsets;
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
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * How a RocksDB is laid out for a stream of writes. Rows that are written once and pile up lie in
 * the default family, where compactions merge only files of like size. Those that are replaced
 * again and again have a family of their own, so that neither kind is copied for the other's sake.
 *
 * <p>Up to the folder format 10 both lay in the default family, with large values in blob files,
 * which compactions empty little by little. A third family had rows that lived for seconds.
 */
final class BulkFamilies {
  private static final long MIB = 1 << 20;
  private static final long BETWEEN_RECLAIMS = Duration.ofSeconds(20).toNanos();

  /** RocksDB's default for how long a file may stay above the last level. */
  private static final Duration USUAL_TTL = Duration.ofDays(30);

  /** How many flushes a compaction waits for. */
  private static final int FLUSHES = 6;

  private static final byte[] CHANGING = "changing".getBytes(StandardCharsets.US_ASCII);

  /** In the changing family, until the default one is purged of the rows that have moved. */
  private static final byte[] HAS_MOVED = {};

  private static final int BYTES_TO_MOVE_AT_ONCE = 4 << 20;

  /** Each file would stay open once it is read. */
  private static final int MOST_OPEN_FILES = 1024;

  private final byte shortLived;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private boolean isReclaiming;
  private long nextReclaim = System.nanoTime();

  /** {@code shortLived} is the first byte of their keys. */
  BulkFamilies(byte shortLived) {
    this.shortLived = shortLived;
  }

  /** The same layout, for another database. */
  BulkFamilies copy() {
    return new BulkFamilies(shortLived);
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
        // So that the milestones vouch for all.
        .setAtomicFlush(true)
        .setBytesPerSync(MIB)
        .setMaxOpenFiles(MOST_OPEN_FILES)
        .setWriteBufferSize(32 * MIB)
        .setMaxWriteBufferNumber(3)
        .setLevel0FileNumCompactionTrigger(FLUSHES)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        // The flushes then go straight to the last level, up to a million names or so.
        .setMaxBytesForLevelBase(1024 * MIB);
    try (var whole = new DBOptions(options);
        var leveled = new ColumnFamilyOptions(options);
        var tiers = new CompactionOptionsUniversal().setSizeRatio(30).setMinMergeWidth(3);
        var lasting = new ColumnFamilyOptions(options)) {
      lasting
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompactionOptionsUniversal(tiers)
          .setMemtablePrefixBloomSizeRatio(0)
          .setEnableBlobGarbageCollection(true)
          .setBlobGarbageCollectionAgeCutoff(0.05)
          .setBlobGarbageCollectionForceThreshold(0.75);
      var families =
          List.of(
              new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, lasting),
              new ColumnFamilyDescriptor(new byte[] {shortLived}, leveled),
              new ColumnFamilyDescriptor(CHANGING, leveled));
      handles.clear();
      return RocksDB.open(whole, directory, families, handles);
    }
  }

  /** Takes the changing rows of an earlier format to their family. A crash may interrupt it. */
  void moveChangingRows(RocksDB database) throws RocksDBException {
    ColumnFamilyHandle changing = handles.getLast();
    try (RocksIterator rows = database.newIterator(handles.getFirst());
        var batch = new WriteBatch();
        var options = new WriteOptions()) {
      boolean hasMoved = false;
      rows.seekToFirst();
      while (rows.isValid() && rows.key()[0] != Milestones.PREFIX) {
        byte[] key = rows.key();
        if (key[0] == Table.PILED_UP) {
          rows.seek(new byte[] {Table.PILED_UP + 1});
          continue;
        }
        if (!hasMoved) {
          batch.put(changing, HAS_MOVED, HAS_MOVED);
          hasMoved = true;
        }
        batch.put(changing, key, rows.value());
        batch.delete(handles.getFirst(), key);
        if (batch.getDataSize() >= BYTES_TO_MOVE_AT_ONCE) {
          database.write(options, batch);
          batch.clear();
        }
        rows.next();
      }
      rows.status();
      if (hasMoved) {
        database.write(options.setSync(true), batch);
      }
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

  /**
   * See {@link Table#purge}. A blob file stays until all of its values have left it.
   *
   * @param freeBytes it fails, after all else, if that is no room for a copy of the rows that pile
   *     up
   */
  void purge(RocksDB database, boolean withPiledUp, long freeBytes, CompactRangeOptions how)
      throws RocksDBException {
    try (var flush = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      database.flush(flush, handles);
    }
    for (ColumnFamilyHandle family : handles.subList(1, handles.size())) {
      database.compactRange(family, null, null, how);
    }
    if (withPiledUp || database.get(handles.getLast(), HAS_MOVED) != null) {
      long needed =
          database.getLongProperty(handles.getFirst(), "rocksdb.live-sst-files-size")
              + database.getLongProperty(handles.getFirst(), "rocksdb.live-blob-file-size");
      if (needed > freeBytes) {
        throw new RocksDBException(
            "it needs %d MiB of free room, to copy what an earlier version has stored"
                .formatted(Math.ceilDiv(needed, MIB)));
      }
      var all = MutableColumnFamilyOptions.builder().setBlobGarbageCollectionAgeCutoff(1);
      database.setOptions(handles.getFirst(), all.build());
      database.compactRange(handles.getFirst(), null, null, how);
      database.delete(handles.getLast(), HAS_MOVED);
    }
  }

  ColumnFamilyHandle of(byte[] key) {
    int first = key.length == 0 ? Integer.MAX_VALUE : key[0];
    return handles.get(first == Table.PILED_UP ? 0 : first == shortLived ? 1 : 2);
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
        database.setOptions(
            family, pace.setLevel0FileNumCompactionTrigger(isShort ? 1 : FLUSHES).build());
      }
      try (var options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
        database.flush(options, handles);
      }
    }
  }
}
