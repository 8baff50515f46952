package dev.troupe.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A damaged store opens with all that was synced, or else says that it is damaged. */
class DamagedFilesTest {
  private static final int COMMITS = 200;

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

  /** The power fails before the system has written back the marks of the last few commits. */
  @Test
  @KnownBug("S15")
  void soIsAFlippedBitInTheLastCommitBeforeAPowerCut() throws IOException {
    Path crashed = asAfterACrash(1);
    try (var mark = new Watermark(crashed)) {
      mark.set(mark.get() - 10);
    }
    Path log = only(crashed, "*.log");
    byte[] bytes = Files.readAllBytes(log);
    bytes[bytes.length - 500] ^= 1;
    Files.write(log, bytes);

    assertWholeOrDamaged(crashed);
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
