package dev.troupe.tidewire.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.report.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class SeparateMachinesTest {
  @Test
  void nodesRunByThemselvesAndTheirFilesAreMergedAndAudited(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    assertThat(Invocation.of("certificates", folder.resolve("tls")).status()).isZero();
    try (LocalCluster cluster = LocalCluster.open(folder)) {
      List<LocalNode> nodes = List.of(cluster.add(), cluster.add(), cluster.add());
      nodes.forEach(node -> node.start(command(folder, nodes, node)));
      nodes.forEach(node -> assertThat(node.jvm().awaitExit(Duration.ofMinutes(3))).isZero());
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

  private static JavaCommand command(Path folder, List<LocalNode> nodes, LocalNode node) {
    return JavaCommand.of(
            Tidewire.class,
            "node",
            BenchTest.small("steady").toString(),
            "--index=" + node.index(),
            "--addresses="
                + nodes.stream().map(LocalNode::address).collect(Collectors.joining(",")),
            "--certificates=" + folder.resolve("tls"),
            "--data=" + node.dataFolder(),
            "--out=" + folder.resolve("out" + node.index()),
            "--collect")
        .withJvmOptions(Invocation.QUICK_COMPILER, "-Xmx256m");
  }

  private static void forgetTheLastDeliveryOfOneSession(Path results) throws IOException {
    Path ledger;
    try (var files = Files.list(results)) {
      ledger =
          files
              .filter(file -> file.toString().endsWith(Result.LEDGER_SUFFIX))
              .findAny()
              .orElseThrow();
    }
    List<Entry> entries = new ArrayList<>();
    LedgerReader.read(ledger, entries::add);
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
