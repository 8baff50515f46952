package dev.troupe.state.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB in one directory, which takes up to 200 MB of native memory. One thread uses it at a
 * time; the lock only keeps {@link #close} from freeing it under that thread.
 */
public final class RocksStorage implements Storage, Table {
  private static final long MIB = 1 << 20;

  private final Path directory;
  private @Nullable RocksDB database;
  private boolean closed;

  /** Touches nothing until it is opened. */
  public RocksStorage(Path directory) {
    this.directory = directory;
  }

  @Override
  public synchronized Table open() {
    release();
    if (closed) {
      throw new StorageException(directory + " is closed", false, null);
    }
    try {
      Files.createDirectories(directory);
      RocksLibrary.load();
      database = openDatabase();
      return this;
    } catch (IOException | RocksDBException | UnsatisfiedLinkError failure) {
      throw failed("open", failure);
    }
  }

  private RocksDB openDatabase() throws RocksDBException {
    // The database takes its own references to all three.
    try (var cache = new LRUCache(128 * MIB);
        var filter = new BloomFilter(10);
        var options = new Options()) {
      options
          .setCreateIfMissing(true)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter))
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          .setWriteBufferSize(16 * MIB)
          .setMaxWriteBufferNumber(4)
          .setMaxBytesForLevelBase(128 * MIB)
          // Most writes look up a key that is not there.
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setMemtableWholeKeyFiltering(true)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setKeepLogFileNum(3);
      return RocksDB.open(options, directory.toString());
    }
  }

  /** A node with a larger heap has more processes, and so more state. */
  @Override
  public long memoryBytes() {
    return Math.max(32 * MIB, Runtime.getRuntime().maxMemory() / 8);
  }

  @Override
  public synchronized void setAside() {
    release();
    String name = directory.getFileName() + ".damaged-" + System.currentTimeMillis();
    try {
      Files.move(directory, directory.resolveSibling(name));
    } catch (IOException failure) {
      throw failed("set aside", failure);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    release();
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    try {
      return database().get(key);
    } catch (RocksDBException failure) {
      throw failed("read", failure);
    }
  }

  @Override
  public synchronized void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    RocksDB open = database();
    // Without the bound, a seek would walk over the deleted entries of the keys that follow.
    try (var bound = new Slice(to);
        var options = new ReadOptions().setIterateUpperBound(bound);
        RocksIterator entries = open.newIterator(options)) {
      entries.seek(from);
      while (entries.isValid() && visitor.test(entries.key(), entries.value())) {
        entries.next();
      }
      entries.status();
    } catch (RocksDBException failure) {
      throw failed("read", failure);
    }
  }

  /** RocksDB reports an error of its background work to the next write, even an empty one. */
  @Override
  public synchronized void check() {
    RocksDB open = database();
    try (var nothing = new WriteBatch();
        var options = new WriteOptions().setDisableWAL(true)) {
      open.write(options, nothing);
    } catch (RocksDBException failure) {
      throw failed("use", failure);
    }
  }

  @Override
  public synchronized void commit(SortedMap<byte[], byte @Nullable []> changes) {
    RocksDB open = database();
    try (var batch = new WriteBatch();
        var options = new WriteOptions().setSync(true)) {
      for (var change : changes.entrySet()) {
        byte[] value = change.getValue();
        if (value == null) {
          batch.delete(change.getKey());
        } else {
          batch.put(change.getKey(), value);
        }
      }
      open.write(options, batch);
    } catch (RocksDBException failure) {
      throw failed("write", failure);
    }
  }

  private RocksDB database() {
    if (database == null) {
      throw new StorageException(directory + " is not open", false, null);
    }
    return database;
  }

  private void release() {
    if (database != null) {
      database.close();
      database = null;
    }
  }

  private StorageException failed(String verb, Throwable cause) {
    boolean damaged =
        cause instanceof RocksDBException rocks
            && rocks.getStatus() != null
            && rocks.getStatus().getCode() == Status.Code.Corruption;
    return new StorageException(
        "cannot %s %s: %s".formatted(verb, directory, cause.getMessage()), damaged, cause);
  }
}
