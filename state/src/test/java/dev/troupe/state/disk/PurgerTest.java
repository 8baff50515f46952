package dev.troupe.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long an erased text waits for a purge, and what that costs. */
class PurgerTest {
  private static final int STATES = 200;
  private static final int STATE_BYTES = 20_000;

  @TempDir Path folder;

  /** D2613. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 30, 60, 120, 240})
  void aWishThatHasJustMissedALongPurgeIsMetWithinNineMinutes(int seconds) {
    Duration took = ofSeconds(seconds);
    var period = Duration.ofNanos(Purger.periodAfter(took.toNanos()));

    assertThat(period).isGreaterThanOrEqualTo(ofMinutes(5));
    assertThat(period.plus(took)).isLessThanOrEqualTo(ofMinutes(9));
  }

  @Test
  @KnownBug("D2613")
  void thePurgeOfOneHeadCopiesLittleOfTheOthers() throws Exception {
    var rows = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    for (int state = 0; state < STATES; state++) {
      rows.put(("h" + state).getBytes(UTF_8), new byte[STATE_BYTES]);
    }
    purgeAfter(rows);
    List<Path> before = tables();

    rows.clear();
    rows.put("h1".getBytes(UTF_8), new byte[1]);
    purgeAfter(rows);

    assertThat(
            tables().stream()
                .filter(it -> !before.contains(it))
                .mapToLong(it -> it.toFile().length())
                .sum())
        .isLessThan(STATES * STATE_BYTES / 4);
  }

  /** A store that has just been opened purges at once. */
  private void purgeAfter(TreeMap<byte[], byte @Nullable []> rows) throws Exception {
    var storage = RocksStorage.forBulk(folder.resolve("logs"), (byte) 's');
    try {
      Table table = storage.open();
      table.commit(rows);
      table.purge(false).get();
    } finally {
      storage.close();
    }
  }

  private List<Path> tables() throws IOException {
    try (var files = Files.list(folder.resolve("logs"))) {
      return files.filter(it -> it.toString().endsWith(".sst")).toList();
    }
  }
}
