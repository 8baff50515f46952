package dev.troupe.verify.remote;

import static dev.troupe.verify.remote.Witness.PAIRS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.suite.Cores;
import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * P1 and P2 on real JVMs and sockets. In every test {@link Partner partners} on n0 and n1 talk
 * through a fault that strikes n1, while bystanders on n0 and n2 must notice nothing.
 */
@NeedsPrivateNetwork
@Cores(6)
@Deadlines
class RemoteFaultsTest {
  private static final int CROWD = Suite.cores() >= 4 ? 250_000 : 50_000;

  /** About a quarter of a second's worth. */
  private static final int SOME_MESSAGES = 50 * PAIRS;

  private static RealCluster cluster;

  private String victims = "";
  private String bystanders = "";

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    cluster = RealCluster.start(folder, 3, Witness.Program.class, "-Xms1g");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void startTalking(TestInfo test) {
    victims = test.getDisplayName();
    bystanders = "beside-" + victims;
    awaitMesh();
    order(0, "pair", victims, "n1");
    order(0, "pair", bystanders, "n2");
    awaitAtLeast(1, victims, "received", PAIRS);
  }

  @AfterEach
  void checkBystanders() {
    try {
      assertUndisturbed(bystanders, 0, 2);
    } finally {
      List.of(0, 1).forEach(node -> order(node, "clear"));
    }
  }

  @Test
  void resetsLoseNothingAndSignalNothing() {
    for (int round = 0; round < 3; round++) {
      assertThat(cluster.network().resetConnections(n(1))).isPositive();
      assertUndisturbed(victims, 0, 1);
    }
  }

  @Test
  void aStallOfOneAndAHalfSecondsSignalsNothing() throws InterruptedException {
    n(1).pause();
    Thread.sleep(1_500);
    n(1).resume();
    assertUndisturbed(victims, 0, 1);
    try (Damage _ = cluster.network().isolate(n(1))) {
      Thread.sleep(1_500);
    }
    assertUndisturbed(victims, 0, 1);
  }

  @Test
  void saturatedCoresAndAHugeMessageSignalNothing() {
    List.of(0, 1).forEach(node -> order(node, "spin"));
    long began = System.currentTimeMillis();
    order(0, "large", victims, 64 << 20);
    awaitAtLeast(1, victims, "largest", 64 << 20);
    until("longer than a timeout", () -> System.currentTimeMillis() - began > 3_500);
    assertUndisturbed(victims, 0, 1);
  }

  @Test
  void aOneWayCutFiresOnBothSides() {
    signalsOnBothSides(() -> cluster.network().cutOneWay(List.of(List.of(n(0)), List.of(n(1)))));
  }

  @Test
  void aCutFiresOnBothSidesAndFloodingItHoldsUpNobodyElse() {
    order(0, "flood", bystanders, "n1");
    signalsOnBothSides(() -> cluster.network().isolate(n(1)));
    assertThat(get(2, bystanders, "longestSilence")).isLessThan(1_500);
  }

  @Test
  void aPausedNodeIsSignalledAndSignalsAsSoonAsItWakes() {
    long pausedAt = System.currentTimeMillis();
    n(1).pause();
    long resumedAt;
    try {
      assertSignalled(0, victims, PAIRS, pausedAt, 5_000);
    } finally {
      resumedAt = System.currentTimeMillis();
      n(1).resume();
    }
    assertSignalled(1, victims, PAIRS, resumedAt, 5_000);
    assertResumedAfterSignals();
  }

  @Test
  void aProcessThatIsKilledOnALivingMachineIsSignalledWithoutTheTimeout() {
    long killedAt = System.currentTimeMillis();
    n(1).kill();
    try {
      assertSignalled(0, victims, PAIRS, killedAt, 2_500);
    } finally {
      cluster.node(1).restart(LocalNode.Disk.KEPT);
    }
    awaitMesh();
  }

  @Test
  void aRestartQuickerThanTheTimeoutStillFires() {
    long killedAt = System.currentTimeMillis();
    n(1).kill();
    cluster.node(1).restart(LocalNode.Disk.KEPT);
    assertSignalled(0, victims, PAIRS, killedAt, 5_000);
    awaitMesh();
    order(0, "pair", "afterwards", "n1");
    assertUndisturbed("afterwards", 0, 1);
    assertThat(get(0, victims, "faults")).isZero();
  }

  @Test
  void aQuarterOfAMillionLinksAndMonitorsFireWithinFourSecondsOfASilentDeath() {
    order(0, "crowd", "crowd", "n1", CROWD);
    awaitAtLeast(0, "crowd", "watching", CROWD);
    assertUndisturbed(victims, 0, 1);
    order(0, "pair", "meanwhile", "n2");
    long limit = Suite.deadline(Duration.ofSeconds(4)).toMillis();
    long diedAt = System.currentTimeMillis();
    try (Damage _ = cluster.network().isolate(n(1))) {
      n(1).kill();
      assertSignalled(0, "crowd", CROWD, diedAt, limit);
      assertSignalled(0, victims, PAIRS, diedAt, limit);
      assertUndisturbed("meanwhile", 0, 2);
      System.out.println("Bystanders' longest silence: " + get(0, "meanwhile", "longestSilence"));
    } finally {
      cluster.node(1).restart(LocalNode.Disk.KEPT);
    }
    awaitMesh();
    assertThat(get(0, "crowd", "faults")).isZero();
  }

  @Test
  void offersWaitForASlowReceiverInsteadOfOverflowingIt() {
    order(0, "offer", "offers", "n1", 10_000);
    awaitAtLeast(1, "offers", "received", 10_000);
    assertThat(get(0, "offers", "faults") + get(1, "offers", "faults")).isZero();
  }

  @Test
  void aNewNodeTalksToAnOldOneAndOnlyWhatIsUnreadableIsSignalled(@TempDir Path folder)
      throws IOException {
    String older = "record Post(String text, int dropped) implements Chat {}";
    String newer =
        "record Post(long added, String text) implements Chat {} record Novelty() implements Chat {}";
    order(1, "load", compile(folder.resolve("old"), older, ""));
    order(0, "load", compile(folder.resolve("new"), newer, "new Post(1, \"hi\"), new Novelty()"));
    order(0, "relay", victims, 0);
    awaitAtLeast(1, victims, "Post[text=hi,dropped=0]", 1);
    assertUndisturbed(victims, 0, 1);

    long sentAt = System.currentTimeMillis();
    order(0, "relay", victims, 1);
    for (int node : List.of(0, 1)) {
      awaitMore(node, victims, "receivedAfterSignals", 20);
      assertSignalled(node, victims, 1, sentAt, 5_000);
      assertThat(get(node, victims, "gaps")).isZero();
    }
  }

  private void signalsOnBothSides(Supplier<Damage> fault) {
    long struckAt = System.currentTimeMillis();
    try (Damage _ = fault.get()) {
      assertSignalled(0, victims, PAIRS, struckAt, 5_000);
      assertSignalled(1, victims, PAIRS, struckAt, 5_000);
    }
    assertResumedAfterSignals();
  }

  private static void assertSignalled(int node, String group, int times, long since, long millis) {
    for (String signals : List.of("downs", "exits")) {
      until(signals, () -> get(node, group, signals) + get(node, group, "faults") >= times);
      assertThat(get(node, group, signals)).as("%s on n%d", signals, node).isEqualTo(times);
    }
    long took = get(node, group, "lastSignalAt") - since;
    System.out.printf("%s: the last signal on n%d came after %d ms%n", group, node, took);
    assertThat(took).isBetween(0L, millis);
  }

  /** A fault is a duplicate, a gap that no signal preceded, a second signal or a wrong reason. */
  private void assertResumedAfterSignals() {
    for (int node : List.of(0, 1)) {
      awaitMore(node, victims, "receivedAfterSignals", SOME_MESSAGES);
      assertThat(get(node, victims, "faults")).as("faults on n%d", node).isZero();
    }
    assertThat(get(0, victims, "gaps") + get(1, victims, "gaps")).isPositive();
  }

  private static void assertUndisturbed(String group, int one, int other) {
    long target = get(one, group, "received") + SOME_MESSAGES;
    until(
        "more messages",
        () -> get(one, group, "received") >= target || get(one, group, "downs") > 0);
    awaitMore(other, group, "received", get(other, group, "downs") > 0 ? 0 : PAIRS);
    for (int node : List.of(one, other)) {
      for (String figure : List.of("downs", "exits", "gaps", "faults")) {
        assertThat(get(node, group, figure)).as("%s of %s on n%d", figure, group, node).isZero();
      }
    }
  }

  private static Path compile(Path folder, String records, String samples) throws IOException {
    Path source = Files.createDirectories(folder).resolve("Chat.java");
    Files.writeString(
        source,
        "public sealed interface Chat { %s java.util.List<Chat> SAMPLES = java.util.List.of(%s); }"
            .formatted(records, samples));
    String[] arguments = {"-proc:none", source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    return folder;
  }

  private static void awaitMesh() {
    for (RealNode node : cluster.nodes()) {
      until(node + " reaches all", () -> node.awaitReady().ask("reachable").split(" ").length == 2);
    }
  }

  private static void order(int node, Object... words) {
    cluster.node(node).ask(Stream.of(words).map(String::valueOf).collect(joining(" ", "do ", "")));
  }

  private static long get(int node, String group, String figure) {
    return Long.parseLong(cluster.node(node).ask("get " + group + " " + figure));
  }

  private static void awaitMore(int node, String group, String figure, long more) {
    awaitAtLeast(node, group, figure, get(node, group, figure) + more);
  }

  private static void awaitAtLeast(int node, String group, String figure, long least) {
    until(figure + " on n" + node + " reach " + least, () -> get(node, group, figure) >= least);
  }

  private static void until(String what, Callable<Boolean> condition) {
    await(what)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(25))
        .atMost(Duration.ofSeconds(60))
        .until(condition);
  }

  private static LocalNode n(int index) {
    return cluster.node(index).machine();
  }
}
