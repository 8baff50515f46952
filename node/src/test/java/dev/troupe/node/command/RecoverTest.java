package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.suite.Cores;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** {@code bin/troupe recover}, on real nodes. */
@Cores(3)
@SuppressWarnings("NullAway.Init")
class RecoverTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final UnaryOperator<NodeBuilder> RENAMED =
      it -> it.cluster("restored").set("machine", "another");
  private static final Logger COMMANDS =
      (Logger) LoggerFactory.getLogger("dev.troupe.node.admin.Commands");

  @TempDir Path folder;
  private final InJvmCluster nodes = new InJvmCluster();
  private final ListAppender<ILoggingEvent> log = new ListAppender<>();
  private Topics<String> rooms;
  private Operator operator;
  private Position before;

  @BeforeEach
  void listenToTheLog() {
    log.start();
    COMMANDS.addAppender(log);
  }

  @AfterEach
  void stop() {
    nodes.close();
    COMMANDS.detachAppender(log);
  }

  /** D610. */
  @Test
  void volumesThatHaveMovedKeepTheirEpochAndNoLossIsRecorded() throws IOException {
    fillAndCrash(3);
    start(nodes.names(), it -> it.set("machine", "another"));
    awaitStatus("Add --moved");

    var said = operator.run("recover", "--moved", "--yes");

    assertThat(said.status()).as("%s", said).isZero();
    assertThat(said.err()).doesNotContain("LOST", "Gave up");
    assertThat(post()).isEqualTo(new Position(before.epoch(), before.offset() + 1));
    awaitStatus("All is well");
  }

  @Test
  void withoutThatWordTheyCountAsSnapshots() throws IOException {
    fillAndCrash(3);
    start(nodes.names(), it -> it.set("machine", "another"));
    awaitStatus("troupe recover");

    assertThat(operator.run("recover", "--yes").err()).contains("MAY BE LOST");

    assertThat(post().epoch()).isNotEqualTo(before.epoch());
  }

  /** D2180, as far as the log goes. */
  @Test
  void aRestoreShowsNothingThatLooksLikeALossAndEndsWell() throws IOException {
    fillAndCrash(3);
    nodes.names().forEach(name -> RENAMED.apply(nodes.builder(name)).markRestored());
    start(nodes.names(), RENAMED);
    awaitStatus("To finish the restore, run 'bin/troupe recover'");
    assertThat(operator.run("recover", "--moved", "--yes").err()).contains("leave out --moved");
    operator.run("confirm", "--yes", "n0", "n1", "n2");
    assertThat(awaitStatus("gone back to its backup")).doesNotContain("LOST", "may be restarted");
    assertThat(nodes.getFirst().state().set("marks", String.class).readAgreed())
        .failsWithin(PATIENCE)
        .withThrowableThat()
        .withMessageContaining("a restore")
        .withMessageNotContaining("may be lost");

    var said = operator.run("recover", "--yes");

    assertThat(said.status()).as("%s", said).isZero();
    assertThat(said.err()).doesNotContain("LOST");
    assertThat(logged()).contains("written after the backup").doesNotContain("the loss of");
    awaitStatus("All is well");
    assertThat(rooms.get("hall").history(null, 10, null).join().messages()).hasSize(1);
  }

  /** D2556. */
  @Test
  void aNodeThatIsNewerThanTheBackupNeedsNone() throws IOException {
    fillAndCrash(3);
    nodes.names().forEach(name -> RENAMED.apply(nodes.builder(name)).markRestored());
    nodes.initJoiner();
    start(nodes.names(), RENAMED);
    operator.run("confirm", "--yes", "n0", "n1", "n2");
    awaitStatus("n3");

    assertThat(awaitStatus("accept-loss")).contains("gone back to its backup");
    var said = operator.run("recover", "--yes");

    assertThat(said.status()).as("%s", said).isZero();
    assertThat(said.err()).doesNotContain("LOST");
    awaitStatus("All is well");
  }

  /** D2556. */
  @Test
  void aNodeThatTheBackupKnowsDoesNotPassForANewerOne() throws IOException {
    fillAndCrash(3);
    Files.move(folder.resolve("n2/data"), folder.resolve("lost"));
    List.of("n0", "n1").forEach(name -> RENAMED.apply(nodes.builder(name)).markRestored());
    start(nodes.names(), RENAMED);
    awaitStatus("troupe recover");

    assertThat(operator.run("recover", "--yes").err()).contains("MAY BE LOST");
  }

  /** D2555. */
  @Test
  void statusFailsWhileShardsWaitForTheirLossToBeAccepted() throws IOException {
    fillAndCrash(5);
    for (String name : List.of("n2", "n3", "n4")) {
      Path data = folder.resolve(name).resolve("data");
      Files.move(data.resolve("logs"), folder.resolve(name + "-logs"));
    }
    start(nodes.names(), it -> it.set("machine", "first"));
    nodes.awaitReady(PATIENCE);
    awaitStatus("DURABLE POSTS MAY BE LOST");

    var said = operator.run("status", "--wait", "10");

    assertThat(said.status()).as("%s", said).isEqualTo(ShowStatus.HAS_PROBLEMS);
    assertThat(said.out()).contains("shards are stopped").doesNotContain("may be restarted");
    operator.run("accept-loss");
    assertThat(operator.run("status", "--wait", "120").status()).isZero();
  }

  /** D1890. The parts that each backup lacks are given as a pattern. */
  @ParameterizedTest
  @ValueSource(strings = {"{logs*,has-bulk-store}", "logs/CURRENT", "state/CURRENT"})
  void backupsThatLackAPartDoNotPassForSound(String part) throws IOException {
    fillAndCrash(3);
    var isLacking = folder.getFileSystem().getPathMatcher("glob:" + part);
    for (String name : nodes.names()) {
      Path data = folder.resolve(name).resolve("data");
      try (var files = Files.walk(data, 2)) {
        for (Path file : files.filter(it -> isLacking.matches(data.relativize(it))).toList()) {
          Files.move(file, folder.resolve(name + "-" + file.getFileName()));
        }
      }
      RENAMED.apply(nodes.builder(name)).markRestored();
    }
    start(nodes.names(), RENAMED);
    awaitStatus("troupe recover");
    operator.run("confirm", "--yes", "n0", "n1", "n2");
    awaitStatus("accept-loss");

    var said = operator.run("recover", "--yes");

    assertThat(said.err()).contains("MAY BE LOST");
    assertThat(logged()).contains("accepted the loss of");
  }

  /** S414, and a member that is gone but whose port is not. */
  @Test
  void itGivesUpALostDiskAndANamedNodeButNoneThatAcceptsConnections() throws IOException {
    fillAndCrash(5);
    Files.move(folder.resolve("n3/data"), folder.resolve("lost"));
    try (var _ =
        new ServerSocket(nodes.addressOf(4).port(), 500, InetAddress.getLoopbackAddress())) {
      start(nodes.names().subList(0, 4), it -> it.set("machine", "first"));
      assertThat(awaitStatus("[n4] accept connections"))
          .doesNotContain("troupe down", "recover n4");
      assertThat(operator.run("recover", "n4", "--yes").err()).contains("it is running");
    }
    awaitStatus("run 'bin/troupe recover n4'");

    var said = operator.run("recover", "n4", "--yes");

    assertThat(said.status()).as("%s", said).isZero();
    assertThat(post()).isEqualTo(new Position(before.epoch(), before.offset() + 1));
    var marks = nodes.getFirst().state().set("marks", String.class);
    await().atMost(PATIENCE).until(() -> marks.readAgreed().join().byAllHomes());
    assertThat(marks.readAgreed().join().value()).containsExactly("kept");
  }

  private void fillAndCrash(int count) throws IOException {
    nodes.init(folder, count);
    operator = new Operator(nodes.settingsOf("n0"));
    start(nodes.names(), it -> it.set("machine", "first").set("shards", "16"));
    nodes.awaitReady(PATIENCE);
    before = post();
    nodes.getFirst().state().set("marks", String.class).add("kept").join();
    awaitStatus("All is well");
    nodes.parallelStream().forEach(Node::close);
    nodes.clear();
    for (String name : nodes.names()) {
      Files.deleteIfExists(folder.resolve(name).resolve("data/vouched"));
      Files.delete(folder.resolve(name).resolve("data/stopped"));
    }
  }

  private void start(List<String> names, UnaryOperator<NodeBuilder> changes) {
    for (String name : names) {
      nodes.add(changes.apply(nodes.builder(name)).onFailure(_ -> {}).start());
      rooms = nodes.getLast().durableTopics("room", String.class, Durability.DEFAULT);
    }
  }

  private Position post() {
    Receipt receipt =
        await()
            .atMost(PATIENCE)
            .until(
                () ->
                    rooms
                        .get("hall")
                        .publish(new Key("test", "" + (before == null)), "hello")
                        .join(),
                it -> it instanceof Receipt.Accepted);
    return ((Receipt.Accepted) receipt).position();
  }

  private String logged() {
    synchronized (log) {
      return log.list.toString();
    }
  }

  private String awaitStatus(String text) {
    return await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(500))
        .until(() -> operator.run("status").out(), it -> it.contains(text));
  }
}
