package dev.troupe.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D2660. Whether a store has been put back is judged by its data, and not by its inner marks. */
@Timeout(60)
class PutBackTest {
  private static final Bytes NAME = Histories.name("room");

  private Path logs;
  private Path old;

  @BeforeEach
  void copyAStore(@TempDir Path folder) throws IOException {
    logs = folder.resolve("logs");
    old = Files.createDirectory(folder.resolve("old"));
    post(1, true);
    copy(logs, old, "*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOURNALED", "SYNCED", "{JOURNALED,SYNCED}"})
  void aPowerCutThatLosesOnlyInnerMarksIsNoLoss(String marks) throws IOException {
    post(2, true);

    copy(old, logs, marks);

    assertThat(RocksStorage.isBehindItsMark(logs)).as("by the marks alone").isTrue();
    assertThat(OpenStore.wasPutBack(logs)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoreThatLacksOneCommitWasPutBack(boolean wasSealed) throws IOException {
    post(2, wasSealed);

    empty();
    copy(old, logs, "*");

    assertThat(OpenStore.wasPutBack(logs)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{JOURNALED,journal-*}", "{SYNCED,CURRENT,MANIFEST-*,*.log,*.sst}"})
  void soWasOneWhoseJournalOrTableAloneIsOld(String files) throws IOException {
    post(2, true);

    delete(files);
    copy(old, logs, files);

    assertThat(OpenStore.wasPutBack(logs)).isTrue();
  }

  @Test
  void andOneThatWasEmptied() throws IOException {
    empty();

    assertThat(OpenStore.wasPutBack(logs)).isTrue();
    assertThat(logs).isEmptyDirectory();
  }

  private void post(long number, boolean seals) {
    var storage = RocksStorage.forBulk(logs, OpenStore.SHORT_LIVED);
    try {
      var store = new OpenStore(storage, 1, 64 << 20, 0);
      store.heads().put(0, Histories.entry(NAME, number));
      store.heads().commit();
      if (seals) {
        store.sealAll();
      }
    } finally {
      storage.close();
    }
  }

  private void empty() throws IOException {
    delete("*");
  }

  private void delete(String glob) throws IOException {
    try (var files = Files.newDirectoryStream(logs, glob)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private static void copy(Path from, Path to, String glob) throws IOException {
    try (var files = Files.newDirectoryStream(from, glob)) {
      for (Path file : files) {
        Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
