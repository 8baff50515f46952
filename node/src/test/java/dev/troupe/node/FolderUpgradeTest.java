package dev.troupe.node;

import static dev.troupe.node.Theatre.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.host.FileDisk;
import dev.troupe.node.Theatre.Account;
import dev.troupe.node.Theatre.Mixed;
import dev.troupe.node.Theatre.Ticket;
import dev.troupe.process.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S63 and S64: an upgrade guesses nothing, and until it works the old build keeps its folder. */
@Timeout(300)
class FolderUpgradeTest {
  @TempDir private Path folder;
  private final int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);

  @Test
  void aFolderOfTheLastReleaseOpensAtOnceAndKeepsItsFormatUntilTheUpgradeIsFinalized()
      throws IOException {
    var disk = new FileDisk(folder);
    Path store = folder.resolve("state");
    new Upgrade(disk, store, 20, 21).mark();
    try (var next = new Upgrade(disk, store, 20, 21)) {
      next.prepare(new Codec(), Optional.empty());
      assertThat(next.isDone()).isTrue();
      next.commit();
      new Upgrade(disk, store, 20, 20).prepare(new Codec(), Optional.empty());

      next.onFinalized();
    }

    assertThatThrownBy(
            () -> new Upgrade(disk, store, 20, 20).prepare(new Codec(), Optional.empty()))
        .hasMessageContaining("is in format 21");
  }

  @Test
  void aFolderThatShowsNoEncodingIsRefusedUnchanged() throws IOException {
    OldFolders.unpack("aaeeff05", folder);

    assertRefusedUnchanged(first(), "'written-by = before-3be63e8f'");
  }

  @Test
  void soIsOneThatContradictsTheOperator() throws IOException {
    OldFolders.unpack("fd9fed19", folder);

    assertRefusedUnchanged(first().set("written-by", "since-3be63e8f"), "must be before-3be63e8f");
  }

  @Test
  void inEitherDirection() throws IOException {
    OldFolders.unpack("aa747f3a", folder);

    assertRefusedUnchanged(first().set("written-by", "before-3be63e8f"), "must be since-3be63e8f");
  }

  @Test
  void soIsOneWithRecordsThatAreNotRegistered() throws IOException {
    OldFolders.unpack("fd9fed19", folder);

    assertRefusedUnchanged(
        Theatre.withoutClasses(folder, 0, port).messages(Account.class, Mixed.class),
        "Pass them to messages(...)");
  }

  @Test
  void soIsOneWhoseStoreIsDamaged() throws IOException {
    OldFolders.unpack("fd9fed19", folder);
    Files.delete(data(0).resolve("state/CURRENT"));

    assertRefusedUnchanged(first(), "its store cannot be converted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"653a2c09", "fd9fed19", "54a85b3e", "b09d7e51", "9946d3e8"})
  void aNodeThatFindsNoClusterLeavesItsFormatViewAndStoreAlone(String commit) throws IOException {
    OldFolders.unpack(commit, folder);
    Map<Path, Bytes> before = filesOfFirst();
    // Each start writes these, as did the builds that have them.
    before.remove(data(0).resolve("membership/starts"));
    before.remove(data(0).resolve("probe"));

    try (Node node = first().start()) {
      assertThatThrownBy(() -> node.awaitReady(Duration.ofSeconds(3)))
          .hasMessageContaining("not ready");
      assertThat(filesOfFirst()).as("what a kill would leave").containsAllEntriesOf(before);
    }

    assertThat(filesOfFirst()).containsAllEntriesOf(before);
    assertThat(data(0).resolve("state/converted-7")).doesNotExist();
    assertThat(data(0).resolve("logs/JOURNALED")).doesNotExist();
  }

  /** Each folder is as a crash leaves it at another step. */
  @Test
  void aCrashWhileTheStoresAreSwappedLosesNothing() throws IOException {
    OldFolders.unpack("fd9fed19", folder);
    var codec = new Codec().register(Account.class, Ticket.class, Mixed.class);
    for (int index = 0; index < 3; index++) {
      var upgrade = new Upgrade(new FileDisk(data(index)), data(index).resolve("state"));
      upgrade.prepare(codec, Optional.empty());
      upgrade.mark();
    }
    for (int index = 1; index < 3; index++) {
      Path store = data(index).resolve("state");
      Path former = Files.createDirectory(store.resolve("before-format-7"));
      try (var files = Files.list(store)) {
        for (Path file : files.filter(Files::isRegularFile).limit(index == 1 ? 2 : 99).toList()) {
          Files.move(file, former.resolve(file.getFileName()));
        }
      }
    }
    Path last = data(2).resolve("state");
    Files.move(last.resolve("converted-7"), last.resolve("arriving-7"));
    Files.move(last.resolve("arriving-7/CURRENT"), last.resolve("CURRENT"));

    assertOpensWithItsNulls();
    try (var files = Files.walk(folder)) {
      assertThat(files).noneMatch(file -> file.toString().contains("damaged"));
    }
  }

  /** S65. */
  @Test
  void theUnfinishedCopyOfALaterBuildIsLeftAlone() throws IOException {
    NodeBuilder lone = Node.builder().dataFolder(folder).unsafeSingleCopy();
    try (Node node = lone.start().awaitReady(PATIENCE)) {
      node.state().flag("kept").enable().join();
    }
    for (String copy : List.of("converted", "converted-" + (Upgrade.FORMAT + 1))) {
      Files.createFile(Files.createDirectory(folder.resolve("state/" + copy)).resolve("CURRENT"));
    }

    try (Node node = lone.start().awaitReady(PATIENCE)) {
      assertThat(node.state().flag("kept").read().join()).isTrue();
    }
  }

  @Test
  void aFolderThatAnEarlierUpgradeHasMarkedAndThenRefusedIsConverted() throws IOException {
    OldFolders.unpack("682275ac", folder);
    for (int index = 0; index < 3; index++) {
      new FileDisk(data(index)).write("format", "6".getBytes(UTF_8));
    }

    assertOpensWithItsNulls();
  }

  private void assertOpensWithItsNulls() {
    List<Node> nodes =
        IntStream.range(0, 3).mapToObj(i -> Theatre.builder(folder, i, port).start()).toList();
    try {
      nodes.forEach(node -> node.awaitReady(PATIENCE));
      for (Node node : nodes) {
        assertThat(new Theatre(node).register("nulls", Account.class).read().join())
            .containsExactly(Theatre.NULLS);
      }
    } finally {
      Theatre.close(nodes);
    }
  }

  private void assertRefusedUnchanged(NodeBuilder node, String advice) throws IOException {
    Map<Path, Bytes> before = filesOfFirst();

    assertThatThrownBy(node::start)
        .isInstanceOf(NodeFailedException.class)
        .hasMessageContainingAll("is left as it was", advice);

    assertThat(filesOfFirst()).isEqualTo(before);
  }

  private NodeBuilder first() {
    return Theatre.builder(folder, 0, port);
  }

  private Path data(int index) {
    return folder.resolve("n" + index);
  }

  private Map<Path, Bytes> filesOfFirst() throws IOException {
    var contents = new TreeMap<Path, Bytes>();
    try (var files = Files.walk(data(0))) {
      // Reading the lock would release it.
      for (Path file :
          files.filter(it -> Files.isRegularFile(it) && !it.endsWith("lock")).toList()) {
        contents.put(file, Bytes.copyOf(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
