package dev.troupe.log.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Block;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The logs of builds that were killed, with their last changes only in their journal. Never write
 * these archives again.
 */
class FormerFormatsTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"b09d7e51", "9946d3e8"})
  void theyAreWholeAfterAStartThatEndsAtAnyStep(String commit) throws IOException {
    unpack(commit);
    List<Consumer<OpenStore>> steps =
        List.of(
            store -> assertThat(store.journal().first()).isBetween(1L, 599L),
            OpenStore::sealAll,
            store -> store.heads().tidy(0),
            store -> requireNonNull(store.journal().chore(0)).run());

    for (int taken = 1; taken <= steps.size(); taken++) {
      List<Consumer<OpenStore>> some = steps.subList(0, taken);
      start(store -> some.forEach(step -> step.accept(store)));
      start(FormerFormatsTest::assertWhole);
    }

    start(store -> assertThat(store.journal().first()).isEqualTo(601));
  }

  /** That build had the journal's files, and kept large rows in blob files. */
  @Test
  void soAreThoseOfTheFormat10() throws IOException {
    unpack("d9cf6ba9");

    start(FormerFormatsTest::assertWhole);
    start(OpenStore::sealAll);
    start(FormerFormatsTest::assertWhole);
    start(store -> assertThat(store.table().purge(false)).succeedsWithin(Duration.ofMinutes(1)));
    start(FormerFormatsTest::assertWhole);
  }

  private static void assertWhole(OpenStore store) {
    Entries entries = store.stripe(0);
    for (int log = 0; log < 9; log++) {
      String prefix = log + "/";
      assertThat(store.heads().get(log % 3, text("log" + log)).head().state())
          .isEqualTo(text(prefix + 60));
      assertThat(Histories.read(entries, log % 3, text("log" + log)))
          .map(Block::records)
          .isEqualTo(IntStream.rangeClosed(1, 60).mapToObj(it -> text(prefix + it)).toList());
    }
    List<Bytes> names = new ArrayList<>();
    entries.scan(0, Bytes.EMPTY, entry -> names.add(entry.name()));
    assertThat(names).containsExactly(text("log0"), text("log3"), text("log6"));
  }

  private void start(Consumer<OpenStore> run) {
    assertThat(RocksStorage.isBehindItsMark(folder.resolve("logs"))).isFalse();
    var storage = RocksStorage.forBulk(folder.resolve("logs"), OpenStore.SHORT_LIVED);
    try {
      run.accept(new OpenStore(storage, 1, 1 << 20, 0));
    } finally {
      storage.close();
    }
  }

  private void unpack(String commit) throws IOException {
    var archive = getClass().getResourceAsStream("/folders/" + commit + ".zip");
    try (var zip = new ZipInputStream(requireNonNull(archive, commit))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(folder.resolve(entry.getName()));
        } else {
          Files.copy(zip, folder.resolve(entry.getName()));
        }
      }
    }
  }

  private static Bytes text(String text) {
    return Bytes.copyOf(text.getBytes(UTF_8));
  }
}
