package dev.troupe.tidewire.bench.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.command.Tidewire;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.load.RunClock;
import dev.troupe.tidewire.report.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
@Cores(8)
class SeparateMachinesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String KILL_AND_DRAIN =
      """
      {"seed": 2, "nodes": 5, "users_per_node": 600, "rooms_per_node": 150,
       "messages_per_node_s": 1000, "warmup_s": 1, "duration_s": 11,
       "events": [
         {"at_s": 1, "kind": "kill", "nodes": [4]},
         {"at_s": 7, "kind": "drain", "nodes": [3]}]}
      """;
  private static final String POWER_CUT =
      """
      {"seed": 3, "nodes": 1, "users_per_node": 100, "rooms_per_node": 25, "durable_posts": true,
       "messages_per_node_s": 1000, "warmup_s": 1, "duration_s": 600,
       "events": [{"at_s": 1, "kind": "kill", "nodes": [0]}]}
      """;

  @Test
  void nodesRunByThemselvesAndTheirFilesAreMergedAndAudited(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    assertThat(Invocation.of("certificates", folder.resolve("tls")).status()).isZero();
    try (LocalCluster cluster = LocalCluster.open(folder)) {
      List<LocalNode> nodes = List.of(cluster.add(), cluster.add(), cluster.add());
      nodes.forEach(node -> node.start(command(BenchTest.small("steady"), folder, nodes, node)));
      nodes.forEach(node -> assertThat(node.jvm().awaitExit(PATIENCE)).isZero());
    }
    Path collected = folder.resolve("out0");
    Invocation merge = Invocation.of("merge", collected);
    assertThat(merge.status()).as(merge.err()).isZero();
    assertThat(merge.number("/round_trip_ms/p50")).isPositive();

    forgetTheLastDeliveryOfOneSession(collected);
    Invocation tampered = Invocation.of("merge", collected);
    assertThat(tampered.status()).isOne();
    assertThat(tampered.number("/lost")).isOne();
  }

  @Test
  void clientsTakeTheirPositionsFromAKilledAndADrainedNode(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path workload = Files.writeString(folder.resolve("workload.json"), KILL_AND_DRAIN);
    assertThat(Invocation.of("certificates", folder.resolve("tls")).status()).isZero();
    try (LocalCluster cluster = LocalCluster.open(folder)) {
      List<LocalNode> nodes = Stream.generate(cluster::add).limit(5).toList();
      nodes.forEach(node -> node.start(command(workload, folder, nodes, node)));
      awaitStartOfRun(nodes.get(4)).sleepUntil(1);
      nodes.get(4).kill();
      nodes.subList(0, 3).forEach(node -> assertThat(node.jvm().awaitExit(PATIENCE)).isZero());
    }

    Invocation all = merge(folder, "out0", "out3", "out4");
    assertThat(all.number("/unaudited")).isZero();
    assertThat(all.number("/missed")).isLessThan(all.number("/replayed") / 10);

    Invocation withoutTheDead = merge(folder, "out0", "out3");
    assertThat(withoutTheDead.number("/missed")).isLessThanOrEqualTo(all.number("/missed"));
  }

  @Test
  void whatWasConfirmedIsReadBackAfterTheKillOfAll(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path workload = Files.writeString(folder.resolve("workload.json"), POWER_CUT);
    assertThat(Invocation.of("certificates", folder.resolve("tls")).status()).isZero();
    try (LocalCluster cluster = LocalCluster.open(folder)) {
      LocalNode node = cluster.add();
      node.start(command(workload, folder, List.of(node), node));
      var _ = awaitStartOfRun(node);
      Path ledger = ledgerIn(folder.resolve("out0"));
      await().atMost(PATIENCE).until(() -> accepted(ledger).size() >= 100);
      node.kill();

      JavaCommand readBack = command(workload, folder, List.of(node), node, "--read-back");
      node.start(readBack);
      assertThat(node.jvm().awaitExit(PATIENCE)).isZero();

      claimTwoPostsAndALeaveThatNeverWere(ledger);
      node.start(readBack);
      Invocation check = new Invocation(1, node.jvm().receive(PATIENCE), "");
      assertThat(node.jvm().awaitExit(PATIENCE)).isOne();
      assertThat(check.number("/posts/checked")).isEqualTo(accepted(ledger).size());
      assertThat(check.number("/posts/wrong")).isEqualTo(2);
      assertThat(check.number("/memberships/wrong")).isOne();
      assertThat(check.number("/listed/wrong")).isOne();
    }
  }

  /** L763. */
  @Test
  void theHistoriesThatANodeReadsBackAreSetAgainstItsLedger(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path workload = Files.writeString(folder.resolve("workload.json"), POWER_CUT);
    Path rooms = folder.resolve("rooms");
    Files.write(rooms, IntStream.range(0, 25).mapToObj(String::valueOf).toList());
    assertThat(Invocation.of("certificates", folder.resolve("tls")).status()).isZero();
    Path results = folder.resolve("out0");
    try (LocalCluster cluster = LocalCluster.open(folder)) {
      LocalNode node = cluster.add();
      node.start(command(workload, folder, List.of(node), node));
      var _ = awaitStartOfRun(node);
      await().atMost(PATIENCE).until(() -> accepted(ledgerIn(results)).size() >= 100);
      node.kill();
      node.start(command(workload, folder, List.of(node), node, "--read-rooms=" + rooms));
      assertThat(node.jvm().awaitExit(PATIENCE)).isZero();
    }

    Invocation merge = Invocation.of("merge", results);
    assertThat(merge.number("/read_back/rooms")).isEqualTo(25);
    assertThat(merge.number("/read_back/posts_gone")).isZero();
    assertThat(merge.number("/read_back/posts_stored_again")).isZero();
    assertThat(merge.err()).doesNotContain("not what was posted");

    claimTwoPostsAndALeaveThatNeverWere(ledgerIn(results));
    assertThat(Invocation.of("merge", results).number("/read_back/posts_gone")).isEqualTo(2);
    assertThat(results.resolve("traces.txt")).content().contains("offset=1000000");
  }

  /** One post has the position of another, and one lies beyond its room's last. */
  private static void claimTwoPostsAndALeaveThatNeverWere(Path ledger) throws IOException {
    Entry.Post it = accepted(ledger).getFirst();
    List<Entry> entries = entries(ledger);
    for (long offset : List.of(it.offset(), 1_000_000L)) {
      entries.add(
          new Entry.Post(
              it.room(),
              it.user(),
              it.seat(),
              0,
              it.due() - 1,
              0,
              it.answer(),
              it.setback(),
              it.epoch(),
              offset));
    }
    entries.add(new Entry.Change(it.room(), it.user(), false, 0, 1, Entry.Answer.ACCEPTED));
    try (LedgerWriter writer = new LedgerWriter(ledger, 1 << 16)) {
      entries.forEach(writer);
    }
  }

  private static List<Entry.Post> accepted(Path ledger) {
    return entries(ledger).stream()
        .filter(entry -> entry instanceof Entry.Post it && it.answer() == Entry.Answer.ACCEPTED)
        .map(Entry.Post.class::cast)
        .toList();
  }

  private static List<Entry> entries(Path ledger) {
    List<Entry> entries = new ArrayList<>();
    LedgerReader.read(ledger, entries::add);
    return entries;
  }

  private static Path ledgerIn(Path results) throws IOException {
    try (var files = Files.list(results)) {
      return files
          .filter(file -> file.toString().endsWith(Result.LEDGER_SUFFIX))
          .findAny()
          .orElseThrow();
    }
  }

  private static RunClock awaitStartOfRun(LocalNode node) {
    while (true) {
      if (Result.parse(node.jvm().receive(PATIENCE)) instanceof Result.Ready ready) {
        RunClock clock = new RunClock();
        clock.set(ready.start(), 1);
        return clock;
      }
    }
  }

  private static Invocation merge(Path folder, String... results) {
    Invocation merge =
        Invocation.of(
            Stream.concat(Stream.of("merge"), Stream.of(results).map(folder::resolve)).toArray());
    assertThat(merge.status()).as(merge.err()).isZero();
    return merge;
  }

  private static JavaCommand command(
      Path workload, Path folder, List<LocalNode> nodes, LocalNode node) {
    return command(workload, folder, nodes, node, "--collect");
  }

  private static JavaCommand command(
      Path workload, Path folder, List<LocalNode> nodes, LocalNode node, String option) {
    return JavaCommand.of(
            Tidewire.class,
            "node",
            workload.toString(),
            "--index=" + node.index(),
            "--addresses="
                + nodes.stream().map(LocalNode::address).collect(Collectors.joining(",")),
            "--certificates=" + folder.resolve("tls"),
            "--data=" + node.dataFolder(),
            "--out=" + folder.resolve("out" + node.index()),
            option)
        .withJvmOptions(Invocation.QUICK_COMPILER, "-Xmx256m");
  }

  private static void forgetTheLastDeliveryOfOneSession(Path results) throws IOException {
    Path ledger = ledgerIn(results);
    List<Entry> entries = entries(ledger);
    boolean done = false;
    try (LedgerWriter writer = new LedgerWriter(ledger, 1 << 16)) {
      for (Entry entry : entries) {
        if (!done
            && entry instanceof Entry.Stretch it
            && it.ended() == Cause.FINISHED
            && it.last() > it.after()
            && it.from() < -500_000) {
          writer.accept(
              new Entry.Stretch(
                  it.room(),
                  it.user(),
                  it.seat(),
                  it.from(),
                  it.to(),
                  it.epoch(),
                  it.after(),
                  it.last() - 1,
                  it.began(),
                  it.ended()));
          done = true;
        } else {
          writer.accept(entry);
        }
      }
    }
  }
}
