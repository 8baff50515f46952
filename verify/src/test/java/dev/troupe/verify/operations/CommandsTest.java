package dev.troupe.verify.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.host.MarksFile;
import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code bin/troupe} at n0 of five real nodes. The last tests take the cluster apart. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
@NeedsPrivateNetwork
@Cores(4)
class CommandsTest {
  private static final int LATE = Order.DEFAULT + 1;

  private Path folder;
  private RealCluster cluster;
  private Operator operator;
  private String stalled;

  @BeforeAll
  void start(@TempDir Path temporary) {
    folder = temporary;
    cluster = RealCluster.start(folder, 5, Shop.class, "-XX:TieredStopAtLevel=1");
    operator = new Operator(cluster, cluster.node(0));
    stalled = cluster.node(1).ask("staff");
    cluster.node(1).ask("write");
    cluster.node(2).ask("restock");
    eventually(() -> operator.run("status").status() == 0);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void statusShowsMembersZonesAndVoters() throws Exception {
    assertThat(operator.run("status").succeeded())
        .containsPattern("n4 +up +z1 +\\S+ +yes")
        .containsPattern("leader n\\d")
        .contains("All is well");
  }

  @Test
  void topFindsTheStalledTheBusyAndTheCrashingOnAnotherNode() throws Exception {
    JsonNode waiting = operator.run("top", "--node=n1", "--json").json();
    assertThat(waiting.at("/rows/0/process/pid").asString()).isEqualTo(stalled);
    assertThat(waiting.at("/rows/0/score").asInt()).isEqualTo(49);

    JsonNode busy = operator.run("top", "--node=n1", "--by=messages", "--json").json();
    assertThat(busy.path("rows")).hasSize(1);
    assertThat(busy.at("/rows/0/score").asInt()).isBetween(1, 600);

    assertThat(operator.run("top", "--node=n1", "--by=restarts").succeeded())
        .containsPattern("1 +clerks +2 +Crashed.*as ordered");
  }

  @Test
  void topCountsTheRestartsOfKeptProcesses() throws Exception {
    String node = "--node=" + cluster.node(2).ask("till faulty").substring(1, 3);
    cluster.node(2).ask("tell-till faulty crash");
    eventually(
        () -> operator.run("top", node, "--by=restarts").out().matches("(?s).*1 +till +faulty.*"));
  }

  @Test
  void treePutsLikeSiblingsOnOneLine() throws Exception {
    assertThat(operator.run("tree", "--node=n1").succeeded())
        .containsPattern("> clerks .*\n    " + Shop.CLERKS + " x \\S+Clerk, \\d+ waiting");
    assertThat(operator.run("tree", stalled).succeeded().lines()).hasSize(2);
  }

  @Test
  void inspectShowsAProcessThatCannotAnswer() throws Exception {
    assertThat(operator.run("inspect", stalled).succeeded())
        .contains("Shop$Clerk", "in a handler", "49 messages")
        .containsPattern("parent +<n1\\.");
  }

  @Test
  void whereisFindsBothSortsOfNameAndStartsNothing() throws Exception {
    String till = cluster.node(3).ask("till front");
    String boss = cluster.node(3).ask("register the/boss");

    JsonNode found = operator.run("whereis", "till/front", "--json").json();
    assertThat(found.path("holder").asString()).isEqualTo(till);
    assertThat(found.path("replicaGroup")).hasSize(5);
    assertThat(operator.run("whereis", "the/boss").succeeded()).contains(boss);
    assertThat(operator.run("whereis", "till/back").succeeded()).contains("nobody");
  }

  @Test
  void statusShowsKeptProcessesThatWereGivenUpAndReviveStartsThem() throws Exception {
    List.of("a", "b", "c").forEach(id -> cluster.node(3).ask("break-safe " + id));
    eventually(() -> operator.run("whereis", "safe/c").succeeded().contains("nobody"));

    assertThat(operator.run("status").succeeded())
        .containsPattern("has given up . of the kind 'safe'.*as ordered")
        .doesNotContain("All is well");
    assertThat(operator.run("revive", "safe/a").succeeded()).contains("Revived 1.");
    assertThat(operator.run("whereis", "safe/a").succeeded()).doesNotContain("nobody");
    assertThat(operator.run("revive", "safe").succeeded()).contains("Revived 2.");
    assertThat(operator.run("status").succeeded()).contains("All is well");
  }

  @Test
  void getShowsEveryTypeAndLetsNoValueSteerTheTerminal() throws Exception {
    assertThat(get("fruit")).contains("set<String>", "  fig\n", "  yam & co\n", "  ?[2J\n");
    assertThat(get("stock")).contains("fig = 42");
    assertThat(get("motto")).contains("  fresh\n");
    assertThat(get("open")).contains("  true\n");
    assertThat(get("here")).containsPattern("<n1\\.\\d+> = early");
    assertThat(get("no & key")).contains("no & key holds nothing");
    JsonNode cut = operator.run("get", "fruit", "--limit=2", "--json").json();
    assertThat(cut.path("entries")).hasSize(2);
    assertThat(cut.path("more").asBoolean()).isTrue();
  }

  @Test
  void badInputIsExplained() throws Exception {
    assertThat(operator.run("inspect", "nonsense").failed()).contains("is not a pid");
    assertThat(operator.run("inspect", "n1.999999999999999").failed()).contains("no process");
    assertThat(operator.run("top", "--by=size").failed()).contains("Sort by");
    assertThat(operator.run("drain", "n9").failed()).contains("no node 'n9'");
    assertThat(operator.run("down", "n2", "--yes").failed()).contains("n2 is running");
    assertThat(operator.run("status", "--url=http://127.0.0.1:1").failed()).contains("No node");
  }

  @Test
  void aWrongTokenGetsNothingDone() throws Exception {
    Path wrong = Files.writeString(folder.resolve("wrong"), "x".repeat(64));
    assertThat(operator.run("drain", "n4", "--token=" + wrong).failed()).contains("or wrong");
  }

  @Test
  @Order(LATE)
  void aCutBetweenTwoOthersIsShownAndNeitherCanBeDeclaredDown() throws Exception {
    var sides = List.of(List.of(cluster.node(3).machine()), List.of(cluster.node(4).machine()));
    try (Damage _ = cluster.network().cut(sides)) {
      eventually(() -> operator.run("status", "--json").json().path("unreachable").size() == 2);
      var status = operator.run("status");
      assertThat(status.status()).isEqualTo(3);
      assertThat(status.out()).contains("n4 is out of reach of n3", "n3 is out of reach of n4");
      assertThat(new Operator(cluster, cluster.node(3)).run("down", "n4", "--yes").failed())
          .contains("n4 is running");
    }
  }

  @Test
  @Order(LATE + 1)
  void aNodeThatIsCutOffStillAnswersAndRecordsWhatHappened() throws Exception {
    RealNode alone = cluster.node(1);
    var there = new Operator(cluster, alone);
    alone.ask("register doomed");
    try (Damage _ = cluster.isolate(alone)) {
      eventually(() -> alone.ask("reachable").isEmpty());
      assertThat(there.run("status").out()).contains("512 shards have no majority");
      assertThat(there.run("top").succeeded()).contains(stalled);
      assertThat(there.run("down", "n0").failed()).contains("this side that is cut off");
    }
    Path file = folder.resolve("n1.jfr");
    alone.ask("dump " + file);
    assertThat(RecordingFile.readAllEvents(file).stream().map(it -> it.getEventType().getName()))
        .contains("troupe.Crash", "troupe.Restart", "troupe.MailboxOverflow")
        .contains("troupe.StreamEnded", "troupe.NameLost", "troupe.ViewChanged");
    eventually(() -> operator.run("status").status() == 0);
  }

  @Test
  @Order(LATE + 2)
  void downSaysWhatItRisksAndNeedsConfirming() throws Exception {
    cluster.node(4).machine().kill();
    eventually(() -> operator.run("status").out().contains("n4 is out of reach of n0, n1, n2, n3"));
    assertThat(operator.run("status").out()).containsPattern("\\d+ shards are short of copies");
    assertThat(operator.run("top", "--node=n4").failed()).contains("out of reach");
    assertThat(get("stock")).contains("fig = 42");

    assertThat(operator.type("yes\n", "down", "n4").failed())
        .contains("two holders", "another home in reach", "nothing was done");
    assertThat(cluster.node(0).ask("members")).contains("n4");
    assertThat(operator.type("n4\n", "down", "n4").succeeded()).contains("Removed");
    assertThat(cluster.node(0).ask("members")).doesNotContain("n4");
  }

  @Test
  @Order(LATE + 3)
  void nodesBecomeReadyWithoutAnAbsentOneAndSayThatReadsWaitForIt() throws Exception {
    eventually(() -> operator.run("status").status() == 0 && nonVoters().size() == 1);
    String absent = nonVoters().getFirst();
    List<RealNode> all = cluster.living();
    List<RealNode> voters = all.stream().filter(node -> !node.name().equals(absent)).toList();

    for (RealNode node : all) {
      node.machine().kill();
      // As after a power cut, no machine vouches for its store.
      MarksFile.of(node.machine().dataFolder().toRealPath(), "state").delete();
    }
    voters.forEach(node -> node.restart(Disk.KEPT));
    voters.forEach(RealNode::awaitReady);

    var there = new Operator(cluster, voters.getFirst());
    eventually(() -> there.run("status").out().contains("shards until [" + absent + "] are back"));
    all.stream().filter(node -> !voters.contains(node)).forEach(node -> node.restart(Disk.KEPT));
    eventually(() -> there.run("status").status() == 0);
  }

  @Test
  @Order(LATE + 4)
  void aDrainedNodeLeavesAndStopsButTheLastThreeStay() throws Exception {
    assertThat(operator.run("drain", "n3").succeeded()).contains("n3 has left");
    eventually(() -> operator.run("status", "--json").json().path("members").size() == 3);
    assertThat(new Operator(cluster, cluster.node(3)).run("status").failed())
        .contains("not running");
    assertThat(get("stock")).contains("fig = 42");
    cluster.node(3).machine().kill(); // The test's console keeps its JVM alive.
    assertThat(operator.run("drain", "n2").failed()).contains("3");
    eventually(() -> operator.run("status").status() == 0);
  }

  @Test
  @Order(LATE + 5)
  void aBackupOfAllRunningNodesCanBeRestored() throws Exception {
    List<RealNode> nodes = cluster.living();
    nodes.forEach(node -> node.machine().backUpDisk());
    cluster.node(0).ask("restock");
    nodes.forEach(node -> node.machine().kill());
    nodes.forEach(node -> node.restart(Disk.OLD));
    nodes.forEach(RealNode::awaitReady);
    // Without the steps of a restore, old folders that are noticed count as lost disks.
    eventually(
        () ->
            operator
                .run("status", "--json")
                .json()
                .required("problems")
                .valueStream()
                .allMatch(problem -> problem.asString().contains("shards are stopped")));
    assertThat(get("stock")).contains("fig = 42");
    operator.run("recover", "--yes").succeeded();
    eventually(() -> operator.run("status").status() == 0);
    assertThat(get("stock")).contains("fig = 42");
    assertThat(operator.run("page").succeeded()).matches("http://127.0.0.1:\\d+/#\\w{64}\n");
  }

  @Test
  @Order(LATE + 6)
  void downEndsTheWaitOfARestartedClusterForAVoterThatIsGone() throws Exception {
    cluster.living().forEach(node -> node.machine().kill());
    cluster.node(0).restart(Disk.KEPT);
    cluster.node(1).restart(Disk.KEPT);
    eventually(() -> operator.run("status").out().matches("(?s).*n1 is waiting for [^\\n]*n2.*"));

    var down = operator.run("down", "n2", "--yes");
    assertThat(down.err()).contains("cannot tell what data");
    assertThat(down.succeeded()).contains("Removed");
    assertThat(cluster.node(0).awaitReady().ask("members")).isEqualTo("n0 n1");
  }

  private List<String> nonVoters() throws Exception {
    return operator
        .run("status", "--json")
        .json()
        .path("members")
        .valueStream()
        .filter(member -> !member.path("voter").asBoolean())
        .map(member -> member.path("name").asString())
        .toList();
  }

  private String get(String key) throws Exception {
    return operator.run("get", key).succeeded();
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(RealNode.PATIENCE).until(condition);
  }
}
