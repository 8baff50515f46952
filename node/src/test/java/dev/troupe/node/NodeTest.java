package dev.troupe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.host.FileDisk;
import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.state.WriteFailedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  record Ping(Pid<String> replyTo) {}

  /** Below the ports that the system hands to outgoing connections. */
  private final int firstPort = ThreadLocalRandom.current().nextInt(10_000, 30_000);

  private final List<Node> nodes = new ArrayList<>();
  private final CompletableFuture<NodeFailedException> failure = new CompletableFuture<>();

  @TempDir Path folder;

  @AfterEach
  void closeNodes() {
    nodes.forEach(Node::close);
  }

  @Test
  void aNodeOnItsOwnNeedsNoSettingsAndLeavesNoThreadBehind() {
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    try (Node node = Node.start().awaitReady(PATIENCE)) {
      Pid<Ping> echo = node.spawn((Behavior<Ping>) (_, ping) -> ping.replyTo().send("pong"));

      assertThat(echo.<String>ask(Ping::new, PATIENCE).join()).isEqualTo("pong");
    }
    awaitNoThreadsBut(before);
  }

  @Test
  void aClusterFormsWithoutCertificatesIfToldToGiveUpTls() {
    List<Plan> plans = List.of(plan(0), plan(1), plan(2));
    String[] seeds = plans.stream().map(plan -> plan.address().toString()).toArray(String[]::new);
    for (Plan plan : plans) {
      start(
          Node.builder()
              .cluster("plain")
              .name(plan.name())
              .address(plan.address().toString())
              .seeds(seeds)
              .founders(plans.size())
              .dataFolder(folder.resolve(plan.name()))
              .insecurePlaintext());
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));

    nodes.getFirst().state().counter("hits").add(1).join();
  }

  @Test
  void aNodeOnItsOwnAcknowledgesWritesOnlyIfToldToSettleForOneDisk() {
    try (Node careful = start(Node.builder()).awaitReady(PATIENCE)) {
      assertThatThrownBy(() -> careful.state().counter("hits").add(1).join())
          .hasCauseInstanceOf(WriteFailedException.class);
    }
    NodeBuilder developing = Node.builder().dataFolder(folder).unsafeSingleCopy();
    try (Node node = start(developing).awaitReady(PATIENCE)) {
      node.state().set("names", String.class).add("ada").join();
    }
    Node again = start(developing).awaitReady(PATIENCE);

    assertThat(again.state().set("names", String.class).read().join()).containsExactly("ada");
  }

  @Test
  void aClusterFormsFromItsFolderAndTakesInAndLetsGoANode() {
    var cluster = ClusterFolder.init(folder, List.of(plan(0), plan(1), plan(2)));
    List.of("n0", "n1", "n2").forEach(name -> start(Node.fromFile(cluster.configuration(name))));
    nodes.forEach(node -> node.awaitReady(PATIENCE));

    Node joiner = start(Node.fromFile(cluster.add(plan(3)))).awaitReady(PATIENCE);
    assertThat(membersSeenBy(joiner)).containsExactly("n0", "n1", "n2", "n3");

    assertThat(joiner.leave()).succeedsWithin(PATIENCE.multipliedBy(2));
    await().until(() -> !membersSeenBy(nodes.getFirst()).contains("n3"));
    assertThat(failure).isNotDone();
  }

  @Test
  void aNodeThatHasLostItsDiskFoundsNoSecondCluster() throws IOException {
    Path file = ClusterFolder.init(folder, List.of(plan(0))).configuration("n0");
    start(Node.fromFile(file)).awaitReady(PATIENCE).close();
    start(Node.fromFile(file)).awaitReady(PATIENCE).close();

    Files.move(file.resolveSibling("data"), folder.resolve("lost"));
    Node blank = start(Node.fromFile(file));

    assertThatThrownBy(() -> blank.awaitReady(Duration.ofSeconds(4)))
        .hasMessageContaining("n0 is not ready after 4000 ms");
  }

  @Test
  void aPortInUseFailsTheStartAndLeavesNothingBehind() throws IOException {
    Path file = ClusterFolder.init(folder, List.of(plan(0))).configuration("n0");
    Set<Thread> before = Thread.getAllStackTraces().keySet();

    try (var _ = new ServerSocket(firstPort, 1, InetAddress.getByName("127.0.0.1"))) {
      assertThatThrownBy(() -> start(Node.fromFile(file)))
          .isInstanceOf(NodeFailedException.class)
          .hasMessageContainingAll("127.0.0.1:" + firstPort, "in use");
    }

    awaitNoThreadsBut(before);
    start(Node.fromFile(file)).awaitReady(PATIENCE);
  }

  @Test
  void aMissingCertificateFailsTheStart() throws IOException {
    Path file = ClusterFolder.init(folder, List.of(plan(0))).configuration("n0");
    Files.delete(file.resolveSibling("n0.key"));

    assertThatThrownBy(() -> start(Node.fromFile(file)))
        .isInstanceOf(NodeFailedException.class)
        .hasMessageContaining("n0.key");
  }

  @Test
  void aDataFolderServesOneNodeOfOneName() {
    Node first = start(Node.builder().name("a").dataFolder(folder));
    assertThatThrownBy(() -> start(Node.builder().name("a").dataFolder(folder)))
        .hasMessageContaining("is locked by another node");

    first.close();
    assertThatThrownBy(() -> start(Node.builder().name("b").dataFolder(folder)))
        .hasMessageContaining("belongs to node 'a'");
    start(Node.builder().name("a").dataFolder(folder)).awaitReady(PATIENCE);
  }

  @Test
  void aDataFolderInAnotherFormatIsRefusedAndLeftAsItIs() throws IOException {
    NodeBuilder builder = Node.builder().dataFolder(folder).unsafeSingleCopy();
    try (Node node = start(builder).awaitReady(PATIENCE)) {
      node.state().flag("kept").enable().join();
    }
    var disk = new FileDisk(folder);
    byte[] format = disk.read("format").orElseThrow();

    disk.write("format", "99".getBytes(UTF_8));
    assertThatThrownBy(() -> start(builder)).hasMessageContaining("is in format 99");
    Files.delete(folder.resolve("format"));
    assertThatThrownBy(() -> start(builder)).hasMessageContaining("is in format 1");

    disk.write("format", format);
    assertThat(start(builder).awaitReady(PATIENCE).state().flag("kept").read().join()).isTrue();
  }

  /** D16. */
  @Test
  void aFolderInTheFormerFormatIsTakenAndMarkedSoThatItsVersionRefusesIt() throws IOException {
    assertTakenAndMarked("3");
  }

  /** D37. */
  @Test
  void soIsAFolderFromBeforeFencesKnewTheirVersion() throws IOException {
    assertTakenAndMarked("4");
  }

  private void assertTakenAndMarked(String format) throws IOException {
    NodeBuilder builder = Node.builder().dataFolder(folder).unsafeSingleCopy();
    start(builder).awaitReady(PATIENCE).close();
    var disk = new FileDisk(folder);
    disk.write("format", format.getBytes(UTF_8));

    start(builder).awaitReady(PATIENCE);

    assertThat(disk.read("format").orElseThrow()).asString(UTF_8).isNotEqualTo(format);
  }

  @Test
  void theNodeFailsWhenARootSupervisorGivesUp() {
    Node node = start(Node.builder()).awaitReady(PATIENCE);
    Behavior<String> doomed =
        new Behavior<>() {
          @Override
          public void onStart(Context<String> self) {
            self.pid().send("die");
          }

          @Override
          public void onMessage(Context<String> self, String message) {
            throw new IllegalStateException(message);
          }
        };

    node.supervise(tree("top", doomed));

    assertThat(failure)
        .succeedsWithin(PATIENCE)
        .asString()
        .contains("root supervisor 'top' is down", "gave up");
    assertThat(node.whenStopped()).isCompletedExceptionally();
    assertThat(node.isReady()).isFalse();
  }

  @Test
  void closingStopsTheTreesInReverseOrder() {
    Node node = start(Node.builder());
    var stopped = new CopyOnWriteArrayList<String>();
    for (String name : List.of("first", "second")) {
      node.supervise(
          tree(
              name,
              new Behavior<String>() {
                @Override
                public void onStart(Context<String> self) {
                  self.trapExits(true);
                }

                @Override
                public void onMessage(Context<String> self, String message) {}

                @Override
                public void onStop(Context<String> self, Reason reason) {
                  stopped.add(name);
                }
              }));
    }

    node.close();

    assertThat(stopped).containsExactly("second", "first");
    assertThat(node.whenStopped()).isCompleted();
    assertThat(failure).isNotDone();
  }

  @Test
  void aProcessMayCloseItsOwnNode() {
    Node node = start(Node.builder());

    node.spawn((Behavior<String>) (_, _) -> node.close()).send("go");

    assertThat(node.whenStopped()).succeedsWithin(PATIENCE);
  }

  private Node start(NodeBuilder builder) {
    nodes.add(builder.set("shards", "8").onFailure(failure::complete).start());
    return nodes.getLast();
  }

  private Plan plan(int index) {
    var address = new Address("127.0.0.1", firstPort + index);
    return new Plan("n" + index, address, "zone", Path.of("data"));
  }

  private static SupervisorSpec tree(String name, Behavior<String> worker) {
    return SupervisorSpec.of(name, Strategy.ONE_FOR_ONE, ChildSpec.worker("worker", () -> worker));
  }

  private static Set<String> membersSeenBy(Node node) {
    return node.cluster().view().orElseThrow().members().keySet();
  }

  private static void awaitNoThreadsBut(Set<Thread> before) {
    await()
        .untilAsserted(
            () ->
                assertThat(Thread.getAllStackTraces().keySet())
                    .filteredOn(thread -> !before.contains(thread))
                    .extracting(Thread::getName)
                    .allMatch(name -> name.matches("(awaitility|ForkJoinPool|VirtualThread).*")));
  }
}
