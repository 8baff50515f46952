package dev.troupe.state.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.suite.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

/** A damaged store opens with all that was synced, or else says that it is damaged. */
@Cores(2)
class DamagedFilesTest {
  private static final int COMMITS = 200;
  private static final int O_DSYNC = 0x1000;

  @TempDir Path folder;

  /** S15. Every commit after the flipped bit is dropped without a word. */
  @Test
  void aFlippedBitInTheMiddleOfTheLogIsAnErrorAndNeverAShorterAnswer() throws IOException {
    Path crashed = asAfterACrash(1);
    try (var logs = Files.newDirectoryStream(crashed, "*.log")) {
      Path log = logs.iterator().next();
      byte[] bytes = Files.readAllBytes(log);
      bytes[bytes.length / 10] ^= 1;
      Files.write(log, bytes);
    }

    assertWholeOrDamaged(crashed);
  }

  /** S15. The first try fails, and the second makes an empty store and deletes the old files. */
  @Test
  void aStoreThatHasLostOneSmallFileIsNotTakenForAnEmptyOneAtTheNextTry() throws IOException {
    Path crashed = asAfterACrash(2);
    Files.delete(crashed.resolve("CURRENT"));

    assertWholeOrDamaged(crashed);
    assertWholeOrDamaged(crashed);
  }

  /** S15. */
  @Test
  void soIsALogThatWasCutOrDeleted() throws IOException {
    Path crashed = asAfterACrash(2);
    Path log = only(crashed, "*.log");
    byte[] whole = Files.readAllBytes(log);

    Files.write(log, Arrays.copyOf(whole, whole.length - 1));
    assertWholeOrDamaged(crashed);
    assertWholeOrDamaged(crashed);
    Files.delete(log);
    assertWholeOrDamaged(crashed);

    // Finding the damage has destroyed nothing.
    Files.write(log, whole);
    assertThat(entriesIn(crashed)).isEqualTo(COMMITS);
  }

  /** D605. It was taken for a disk that fails too. */
  @ParameterizedTest
  @CsvSource({"*.blob, true", "*.blob, false", "*.sst, true", "*.sst, false"})
  void soIsAFileOfValuesThatWasDeletedOrCut(String pattern, boolean isDeleted) throws Exception {
    Path directory = folder.resolve("logs");
    var entries = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    entries.put("block".getBytes(UTF_8), new byte[10_000]);
    entries.put("short".getBytes(UTF_8), new byte[10_000]);
    writeAsOfFormat10(directory, entries);

    try (var files = Files.newDirectoryStream(directory, pattern)) {
      List<Path> all = new ArrayList<>();
      files.forEach(file -> all.add(file.getFileName()));
      assertThat(all).hasSize(2);
      for (Path name : all) {
        Path copy = copy(directory, "without " + name);
        Files.write(copy.resolve(name), new byte[0]);
        if (isDeleted) {
          Files.delete(copy.resolve(name));
        }
        var harmed = RocksStorage.forBulk(copy, (byte) 's');
        assertThatThrownBy(() -> entries.keySet().forEach(harmed.open()::get))
            .isInstanceOfSatisfying(
                StorageException.class,
                it -> assertThat(it.isDamaged()).as(it.getMessage()).isTrue());
        harmed.close();
      }
    }
  }

  @Test
  void aPurgeLeavesADeletedValueInNoFile() throws Exception {
    var random = new SplittableRandom(1);
    for (boolean isOfAnEarlierFormat : List.of(true, false)) {
      Path directory = folder.resolve("logs " + isOfAnEarlierFormat);
      var secret = new byte[2_000];
      random.nextBytes(secret);
      var storage = RocksStorage.forBulk(directory, (byte) 's');
      var entries = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
      entries.put("b".getBytes(UTF_8), new byte[2_000]);
      entries.put("h".getBytes(UTF_8), new byte[1_000]);
      entries.put("m".getBytes(UTF_8), secret);
      if (isOfAnEarlierFormat) {
        writeAsOfFormat10(directory, entries);
      } else {
        storage.open().commit(entries);
      }
      Table table = storage.open();
      entries.clear();
      entries.put("m".getBytes(UTF_8), null);
      table.commit(entries);
      assertThat(filesWith(secret, directory)).isNotEmpty();

      table.purge(false).get();

      assertThat(table.get("b".getBytes(UTF_8))).hasSize(2_000);
      assertThat(table.get("h".getBytes(UTF_8))).hasSize(1_000);
      var _ = table.purge(false); // One that waits holds up no close.
      storage.close();
      assertThat(filesWith(secret, directory)).isEmpty();
    }
  }

  @Test
  void aPurgeDoesNotBeginToCopyWhatItHasNoRoomFor() throws Exception {
    Path directory = folder.resolve("logs");
    writeAsOfFormat10(directory, Map.of("b".getBytes(UTF_8), new byte[10_000]));
    var families = new BulkFamilies((byte) 's');

    try (var options = BulkFamilies.newOptions();
        var database = families.open(options, directory.toString());
        var purger = new Purger(database, families, () -> 5_000)) {
      assertThatThrownBy(purger.purge(true)::get).hasMessageContaining("needs 1 MiB of free room");
      assertThat(database.getLongProperty("rocksdb.num-blob-files")).isOne();
    }
  }

  private static List<Path> filesWith(byte[] bytes, Path directory) throws IOException {
    List<Path> found = new ArrayList<>();
    try (var files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (Files.readString(file, ISO_8859_1).contains(new String(bytes, 500, 50, ISO_8859_1))) {
          found.add(file);
        }
      }
    }
    return found;
  }

  /** With two families, and the values in blob files. */
  private static void writeAsOfFormat10(Path directory, Map<byte[], byte @Nullable []> entries)
      throws Exception {
    RocksLibrary.load();
    try (var options =
            new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
        var family = new ColumnFamilyOptions().setEnableBlobFiles(true);
        var flush = new FlushOptions()) {
      var families =
          List.of(
              new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, family),
              new ColumnFamilyDescriptor(new byte[] {'s'}, family));
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      try (var database = RocksDB.open(options, directory.toString(), families, handles)) {
        for (var entry : entries.entrySet()) {
          database.put(
              handles.get(entry.getKey()[0] == 's' ? 1 : 0), entry.getKey(), entry.getValue());
        }
        database.flush(flush, handles);
        try (var mark = new Watermark(directory)) {
          mark.set(database.getLatestSequenceNumber());
        }
      }
    }
  }

  /** D607. Otherwise a power cut could take a new store away, or bring a damaged one back. */
  @Test
  void theFolderAboveIsSyncedWhenAStoreIsMadeOrSetAside() throws IOException {
    var storage = new RocksStorage(folder.resolve("state"));

    assertThat(syncedBy(storage::open)).contains(folder.toString());
    assertThat(syncedBy(storage::setAside)).contains(folder.toString());
  }

  private List<String> syncedBy(Runnable work) throws IOException {
    Path events = folder.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.run();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream().map(it -> it.getString("path")).toList();
  }

  /** D603. */
  @Test
  void aStoreThatWasDeletedWithAllThatBeginsWithItsNameIsBehindItsMark() throws IOException {
    Path directory = folder.resolve("logs");
    assertThat(RocksStorage.isBehindItsMark(directory)).isFalse();
    var storage = RocksStorage.forBulk(directory, (byte) 's');
    var _ = storage.open();
    storage.close();
    assertThat(RocksStorage.isBehindItsMark(directory)).isFalse();

    try (var files = Files.newDirectoryStream(folder, "*log*")) {
      Path bin = Files.createDirectory(folder.resolve("bin"));
      for (Path file : files) {
        Files.move(file, bin.resolve(file.getFileName()));
      }
    }

    assertThat(RocksStorage.isBehindItsMark(directory)).isTrue();
  }

  /** S29. It was taken for a disk that fails, and so was never set aside. */
  @Test
  void soIsAFileCurrentThatNamesAnotherManifest() throws IOException {
    Path crashed = asAfterACrash(2);
    Path current = crashed.resolve("CURRENT");
    Files.writeString(current, Files.readString(current).replace("MANIFEST-0", "MANIFEST-1"));

    assertWholeOrDamaged(crashed);
  }

  /** S15. The manifest that is left lacks a table, but the log goes on after that. */
  @Test
  void soIsAManifestThatWasCut() throws IOException {
    Path crashed = asAfterACrash(3);
    Path manifest = only(crashed, "MANIFEST-*");
    byte[] whole = Files.readAllBytes(manifest);

    for (int length = 0; length < whole.length; length += 23) {
      Path cut = copy(crashed, "cut" + length);
      Files.write(cut.resolve(manifest.getFileName()), Arrays.copyOf(whole, length));
      assertWholeOrDamaged(cut);
    }
  }

  /** S15. The power fails before the system has written back what was not synced. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void soIsAFlippedBitInTheLastCommitBeforeAPowerCut() throws IOException {
    Path crashed = asAfterACrash(1);
    try (var mark = new Watermark(crashed)) {
      if (!syncsEachWrite(crashed.resolve(Watermark.FILE))) {
        mark.set(mark.get() - 10);
      }
    }
    Path log = only(crashed, "*.log");
    byte[] bytes = Files.readAllBytes(log);
    bytes[bytes.length - 500] ^= 1;
    Files.write(log, bytes);

    assertWholeOrDamaged(crashed);
  }

  /** Asks the kernel whether a file that is open here was opened with O_DSYNC. */
  private static boolean syncsEachWrite(Path file) throws IOException {
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).equals(file.toRealPath())) {
            Path info = Path.of("/proc/self/fdinfo").resolve(descriptor.getFileName());
            return Files.readAllLines(info).stream()
                .filter(line -> line.startsWith("flags:"))
                .anyMatch(line -> (Long.parseLong(line.split("\\s+")[1], 8) & O_DSYNC) != 0);
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed it meanwhile.
        }
      }
    }
    throw new AssertionError(file + " is not open");
  }

  /** S15. Its writer may repeat it, and is then told that it is stored, with no new commit. */
  @Test
  void aCommitThatWasRecoveredBeyondTheMarkIsMarkedToo() throws IOException {
    Path crashed = asAfterACrash(1);
    long last;
    try (var mark = new Watermark(crashed)) {
      last = mark.get();
      mark.set(last - 1);
    }

    assertThat(entriesIn(crashed)).isEqualTo(COMMITS);

    try (var mark = new Watermark(crashed)) {
      assertThat(mark.get()).isEqualTo(last);
    }
  }

  /** All three homes may lose their power at once, and must not all set their stores aside. */
  @Test
  void aCommitThatAPowerCutHasTornIsNoDamage() throws IOException {
    Path crashed = asAfterACrash(1);
    Path log = only(crashed, "*.log");
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), 500), StandardOpenOption.APPEND);
    assertThat(entriesIn(copy(crashed, "torn"))).isEqualTo(COMMITS);

    Files.write(crashed.resolve(Watermark.FILE), "half of it is rubbish".getBytes(UTF_8));
    assertThat(entriesIn(crashed)).isEqualTo(COMMITS);
  }

  @Test
  void aStoreWithALongHistoryIsNoDamage() {
    var storage = new RocksStorage(folder.resolve("state"));
    var entry = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    entry.put(new byte[] {1}, new byte[256 << 10]);
    for (int start = 0; start < 2; start++) {
      Table table = storage.open();
      for (int i = 0; i < 550; i++) {
        table.commit(entry);
      }
    }
    storage.close();

    assertThat(entriesIn(folder.resolve("state"))).isOne();
  }

  @Test
  void control_anUnharmedOneIsWhole() throws IOException {
    assertWholeOrDamaged(asAfterACrash(1));
  }

  private Path asAfterACrash(int starts) throws IOException {
    var storage = new RocksStorage(folder.resolve("state"));
    for (int start = 0; start < starts; start++) {
      Table table = storage.open();
      for (int i = start; i < COMMITS; i += starts) {
        var entry = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
        entry.put(("k" + i).getBytes(UTF_8), new byte[1_000]);
        table.commit(entry);
      }
    }
    Path copy = copy(folder.resolve("state"), "crashed");
    storage.close();
    return copy;
  }

  private Path copy(Path directory, String name) throws IOException {
    Path copy = Files.createDirectory(folder.resolve(name));
    try (var files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }

  private static Path only(Path directory, String pattern) throws IOException {
    try (var files = Files.newDirectoryStream(directory, pattern)) {
      return files.iterator().next();
    }
  }

  private static void assertWholeOrDamaged(Path directory) {
    try {
      assertThat(entriesIn(directory)).as("entries, of those that were synced").isEqualTo(COMMITS);
    } catch (StorageException failure) {
      assertThat(failure.isDamaged()).as(failure.getMessage()).isTrue();
    }
  }

  private static int entriesIn(Path directory) {
    var storage = new RocksStorage(directory);
    var keys = new ArrayList<byte[]>();
    try {
      storage.open().scan(new byte[] {0}, new byte[] {-1}, (key, _) -> keys.add(key));
      return keys.size();
    } finally {
      storage.close();
    }
  }
}
