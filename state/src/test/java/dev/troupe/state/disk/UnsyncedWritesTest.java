package dev.troupe.state.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** S401. A power cut may keep a new write-ahead log, and lose the end of the one before. */
class UnsyncedWritesTest {
  private static final byte SHORT_LIVED = 'p';
  private static final byte[] SYNCED = {1};
  private static final byte[] EARLIER = {2};
  private static final byte[] LATER = {3};

  @Test
  void noneOutlivesAnEarlierOne(@TempDir Path folder) throws IOException {
    Path running = folder.resolve("running");
    Path afterTheCut = Files.createDirectory(folder.resolve("cut"));
    var storage = RocksStorage.forBulk(running, SHORT_LIVED);
    try {
      storage.open().commit(put(SYNCED));
      copyMissing("*", running, afterTheCut);
      storage.write(put(EARLIER));
      storage.reclaimIf(true); // Its flush begins a new log.
      storage.write(put(LATER));
      assertThat(copyMissing("*.log", running, afterTheCut)).isOne();
    } finally {
      storage.close();
    }

    storage = RocksStorage.forBulk(afterTheCut, SHORT_LIVED);
    try {
      Table table = storage.open();
      assertThat(table.get(SYNCED)).isNotNull();
      assertThat(table.get(EARLIER)).isNull();
      assertThat(table.get(LATER)).isNull();

      table.commit(put(EARLIER));
      table = storage.open();
      assertThat(table.get(EARLIER)).isNotNull();
      assertThat(table.get(LATER)).isNull();
    } finally {
      storage.close();
    }
  }

  private static SortedMap<byte[], byte @Nullable []> put(byte[] key) {
    var changes = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    changes.put(key, key);
    return changes;
  }

  private static int copyMissing(String glob, Path from, Path to) throws IOException {
    int copied = 0;
    try (var files = Files.newDirectoryStream(from, glob)) {
      for (Path file : files) {
        if (Files.notExists(to.resolve(file.getFileName()))) {
          Files.copy(file, to.resolve(file.getFileName()));
          copied++;
        }
      }
    }
    return copied;
  }
}
