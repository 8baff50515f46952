package dev.troupe.state.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A RocksDB that is laid out for large values. */
class BulkStorageTest {
  private static final byte[] LASTING = {'a'};
  private static final byte[] BRIEF = {'p'};

  private final Path directory;
  private final RocksStorage storage;
  private final byte[] large = new byte[4 << 20];

  BulkStorageTest(@TempDir Path folder) {
    directory = folder.resolve("store");
    storage = RocksStorage.forBulk(directory, BRIEF[0]);
    new Random(1).nextBytes(large);
    storage.open();
    setBoth(large);
    storage.open();
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @Test
  void bothKindsOfValueOutlastAnOpening() {
    assertThat(storage.get(LASTING)).isEqualTo(large);
    assertThat(storage.get(BRIEF)).isEqualTo(large);
  }

  /** S243. */
  @Test
  void whileRoomIsShortDeletionsFreeItWithoutFurtherWrites() {
    setBoth(null);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              storage.reclaimIf(true);
              File[] files = requireNonNull(directory.toFile().listFiles());
              return Arrays.stream(files).mapToLong(File::length).sum() < large.length;
            });
  }

  /** D3004. A start on a full disk does not flush, and so leaves only some families a log. */
  @Test
  void aStoreThatWasOpenedWithoutAFlushIsNotTakenForDamaged() throws Exception {
    setBoth(new byte[1]);
    storage.purge(false).get(); // The log that follows this flush has no milestone.
    setBoth(new byte[2]);
    storage.close();
    try (var options = BulkFamilies.newOptions().setAvoidFlushDuringRecovery(true)) {
      new BulkFamilies(BRIEF[0]).open(options, directory.toString()).close();
    }

    RocksStorage next = RocksStorage.forBulk(directory, BRIEF[0]);
    try {
      assertThat(next.open().get(LASTING)).hasSize(2);
    } finally {
      next.close();
    }
  }

  private void setBoth(byte @Nullable [] value) {
    var changes = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    changes.put(LASTING, value);
    changes.put(BRIEF, value);
    // Files of one and the same key would be moved side by side, and not merged.
    changes.put(new byte[] {BRIEF[0], 1}, value);
    storage.commit(changes);
  }
}
