package dev.troupe.state.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** S414. A store that is still open looks like one whose process has crashed. */
@EnabledOnOs(OS.LINUX)
class MarkInMemoryTest {
  private static final long START = 7;

  @TempDir Path folder;
  private Path directory;
  private RocksStorage storage;

  @BeforeEach
  void open() {
    directory = folder.resolve("state");
    storage = RocksStorage.markedOutside(directory);
    var _ = storage.open();
    commit();
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @Test
  void itNamesOnlyAStartThatWasInNoDoubt() {
    assertThat(RocksStorage.leftWholeBy(directory)).isEmpty();

    storage.vouch(START);
    commit();
    assertThat(RocksStorage.leftWholeBy(directory)).contains(START);

    storage.vouch(0);
    assertThat(RocksStorage.leftWholeBy(directory)).isEmpty();
  }

  @Test
  void aFolderThatLacksOneCommitIsNotWhole() throws IOException {
    storage.vouch(START);
    byte[] earlier = Files.readAllBytes(directory.resolve(Watermark.FILE));
    commit();

    Files.write(directory.resolve(Watermark.FILE), earlier);

    assertThat(RocksStorage.leftWholeBy(directory)).isEmpty();
  }

  @Test
  void theNextStartDoesNotInheritIt() {
    storage.vouch(START);
    storage.close();
    storage = RocksStorage.markedOutside(directory);
    var _ = storage.open();

    assertThat(RocksStorage.leftWholeBy(directory)).isEmpty();
  }

  @Test
  void thatOfADeletedStoreGoesWhenAnotherOpens() {
    String identity = UUID.randomUUID().toString();
    new MarkInMemory().open(folder.resolve("deleted"), identity, 1);
    storage.vouch(START);

    var other = RocksStorage.markedOutside(folder.resolve("other"));
    var _ = other.open();
    other.close();

    assertThat(MarkInMemory.fileOf(directory, identity).path()).doesNotExist();
    assertThat(RocksStorage.leftWholeBy(directory)).contains(START);
  }

  private void commit() {
    var changes = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    changes.put(new byte[] {1}, new byte[] {2});
    storage.commit(changes);
  }
}
