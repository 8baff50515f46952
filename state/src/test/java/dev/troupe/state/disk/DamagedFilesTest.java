package dev.troupe.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  @KnownBug("S15")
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
  @KnownBug("S15")
  void aStoreThatHasLostOneSmallFileIsNotTakenForAnEmptyOneAtTheNextTry() throws IOException {
    Path crashed = asAfterACrash(2);
    Files.delete(crashed.resolve("CURRENT"));

    assertWholeOrDamaged(crashed);
    assertWholeOrDamaged(crashed);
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
    Path copy = Files.createDirectory(folder.resolve("crashed"));
    try (var files = Files.newDirectoryStream(folder.resolve("state"))) {
      for (Path file : files) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    storage.close();
    return copy;
  }

  private static void assertWholeOrDamaged(Path directory) {
    var storage = new RocksStorage(directory);
    var keys = new ArrayList<byte[]>();
    try {
      storage.open().scan(new byte[] {0}, new byte[] {-1}, (key, _) -> keys.add(key));
      assertThat(keys.size()).as("entries, of those that were synced").isEqualTo(COMMITS);
    } catch (StorageException failure) {
      assertThat(failure.isDamaged()).isTrue();
    } finally {
      storage.close();
    }
  }
}
