package dev.troupe.state.disk;

import dev.troupe.cluster.host.FolderSync;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The {@link Remnants} of a store {@linkplain RocksStorage#forBulk for bulk}. It reads each table
 * file and the write-ahead logs by themselves, so damage to one, or to the manifest, hides nothing
 * of the others. But no file alone shows what a later one has replaced or deleted. So the database
 * as a whole has the last word on each key, wherever it can still answer.
 */
final class RemnantFolder implements Remnants {
  /** A folder has this file until it was rescued. */
  static final String MARK = "TO-RESCUE";

  /** An empty database in the folder, which is given the write-ahead logs. */
  private static final String SCRATCH = "rescue";

  /** Above the numbers of that one's own files. */
  private static final int FIRST_LOG = 1000;

  /** The rows of one source, in order. */
  interface Cursor extends AutoCloseable {
    /** Null at the end. */
    byte @Nullable [] key();

    byte[] value();

    void next();

    @Override
    void close();
  }

  private final Path folder;
  private final Options options = new Options();
  private final ReadOptions reading = new ReadOptions();
  private final List<TableFile> tables = new ArrayList<>();
  private final @Nullable ClosedStore logged;
  private final @Nullable ClosedStore whole;

  RemnantFolder(Path folder, BulkFamilies families) {
    this.folder = folder;
    for (Path file : filesNamed("\\d+\\.sst")) {
      if (TableFile.open(file, options, reading) instanceof TableFile table) {
        tables.add(table);
      }
    }
    whole = openIfWhole();
    try {
      logged = openLogs(families);
    } catch (IOException | RocksDBException failure) {
      close();
      throw failed(failure);
    }
  }

  /** With a manifest that has lost its end, it would call sound rows absent. */
  private @Nullable ClosedStore openIfWhole() {
    try {
      ClosedStore store = ClosedStore.openPastDamage(folder);
      if (store.isWholeThrough(RocksStorage.progressOf(folder))) {
        return store;
      }
      store.close();
      return null;
    } catch (RocksDBException | StorageException _) {
      return null;
    }
  }

  private @Nullable ClosedStore openLogs(BulkFamilies families)
      throws IOException, RocksDBException {
    Path scratch = Files.createDirectories(folder.resolve(SCRATCH));
    try (var stale = Files.list(scratch)) {
      for (Path file : stale.toList()) {
        Files.delete(file);
      }
    }
    try (var creating = new Options().setCreateIfMissing(true)) {
      families.open(creating, scratch.toString()).close();
    }
    int number = FIRST_LOG;
    for (Path log : filesNamed("\\d+\\.log")) {
      Files.createSymbolicLink(
          scratch.resolve("%06d.log".formatted(number++)), scratch.relativize(log));
    }
    try {
      return ClosedStore.openPastDamage(scratch);
    } catch (RocksDBException _) {
      return null;
    }
  }

  private List<Path> filesNamed(String pattern) {
    try (var files = Files.list(folder)) {
      return files
          .filter(it -> String.valueOf(it.getFileName()).matches(pattern))
          .sorted(
              Comparator.comparingInt((Path it) -> it.toString().length()).thenComparing(it -> it))
          .toList();
    } catch (IOException | UncheckedIOException failure) {
      throw failed(failure);
    }
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], List<byte[]>> visitor) {
    List<Cursor> all = new ArrayList<>();
    try {
      tables.forEach(table -> all.add(table.cursorAt(from)));
      if (logged != null) {
        logged.iterators().forEach(rows -> all.add(new LoggedRows(rows, from)));
      }
      merge(all, to, visitor);
    } finally {
      all.forEach(Cursor::close);
    }
  }

  private void merge(List<Cursor> all, byte[] to, BiPredicate<byte[], List<byte[]>> visitor) {
    var lowest =
        new PriorityQueue<Cursor>(Comparator.comparing(Cursor::key, Arrays::compareUnsigned));
    all.stream().filter(it -> it.key() != null).forEach(lowest::add);
    boolean goesOn = true;
    while (goesOn && !lowest.isEmpty() && Arrays.compareUnsigned(lowest.element().key(), to) < 0) {
      byte[] key = Objects.requireNonNull(lowest.element().key());
      List<byte[]> found = new ArrayList<>();
      while (!lowest.isEmpty() && Arrays.equals(lowest.element().key(), key)) {
        Cursor cursor = lowest.remove();
        found.add(cursor.value());
        cursor.next();
        if (cursor.key() != null) {
          lowest.add(cursor);
        }
      }
      List<byte[]> values = judge(key, found);
      goesOn = values.isEmpty() || visitor.test(key, values);
    }
  }

  private List<byte[]> judge(byte[] key, List<byte[]> found) {
    try {
      return whole == null
          ? found
          : whole.find(key) instanceof byte[] last ? List.of(last) : List.of();
    } catch (RocksDBException _) {
      return found;
    }
  }

  @Override
  public List<Integer> segments() {
    return filesNamed(SegmentFiles.PREFIX + "\\d{1,9}").stream()
        .map(it -> String.valueOf(it.getFileName()).substring(SegmentFiles.PREFIX.length()))
        .map(Integer::valueOf)
        .toList();
  }

  @Override
  public byte[] readSegment(int segment) {
    try {
      return Files.readAllBytes(folder.resolve(SegmentFiles.PREFIX + segment));
    } catch (IOException _) {
      return new byte[0];
    }
  }

  @Override
  public byte[] readVolume(int volume, Volumes.Range range) {
    var bytes = ByteBuffer.allocate(range.length());
    try (var file = FileChannel.open(folder.resolve(VolumeFiles.PREFIX + volume))) {
      for (int read = 0; read >= 0 && bytes.hasRemaining(); ) {
        read = file.read(bytes, (long) range.offset() + bytes.position());
      }
      return bytes.array();
    } catch (IOException _) {
      return bytes.array();
    }
  }

  @Override
  public void onRescued() {
    try {
      Files.deleteIfExists(folder.resolve(MARK));
      if (Files.exists(folder)) {
        FolderSync.sync(folder);
      }
    } catch (IOException failure) {
      throw failed(failure);
    }
  }

  private StorageException failed(Exception cause) {
    return new StorageException("cannot rescue %s: %s".formatted(folder, cause), false, cause);
  }

  @Override
  public void close() {
    tables.forEach(TableFile::close);
    if (logged != null) {
      logged.close();
    }
    if (whole != null) {
      whole.close();
    }
    reading.close();
    options.close();
  }

  /** They lie in memory, so no read fails. */
  private static final class LoggedRows implements Cursor {
    private final RocksIterator rows;
    private byte @Nullable [] key;

    LoggedRows(RocksIterator rows, byte[] from) {
      this.rows = rows;
      rows.seek(from);
      key = rows.isValid() ? rows.key() : null;
    }

    @Override
    public byte @Nullable [] key() {
      return key;
    }

    @Override
    public byte[] value() {
      return rows.value();
    }

    @Override
    public void next() {
      rows.next();
      key = rows.isValid() ? rows.key() : null;
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
