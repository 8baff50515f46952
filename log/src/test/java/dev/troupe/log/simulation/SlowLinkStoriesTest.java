package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.runtime.Records;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S960. A node's share takes the link far longer than any question may take. */
class SlowLinkStoriesTest extends RecordsStories {
  private static final int BYTES_A_SECOND = 600_000;
  private static final int LOGS = 120;

  /** With one commit, all is in the heads, which come by merges. */
  @ParameterizedTest
  @CsvSource({"8, 40000", "1, 200000"})
  void aNodeThatIsAddedIsSentItsShareAboutOnce(int commits, int bytesEach) {
    recordBytes = bytesEach;
    start(3);
    for (int log = 0; log < LOGS; log++) {
      post(open(cluster.machine(log % 3), "room" + log), commits, 1);
    }
    simulation.runFor(ofSeconds(10));
    link.limit(BYTES_A_SECOND);

    Machine added = simulation.join();
    long logBytes = (long) commits * bytesEach;
    simulation.runFor(ofSeconds(30 + LOGS * logBytes / BYTES_A_SECOND));

    int share = LogDisk.of(added).entries().size();
    assertThat(share).isGreaterThan(LOGS / 3);
    assertThat(link.carried()).isBetween(share * logBytes, share * logBytes * 3 / 2);
    assertThat(simulation.nodes())
        .allMatch(node -> node.part(LogService.class).status().seatsMerging() == 0);
  }

  /** S962. */
  @Test
  void historyCanBeReadWhileAnAddedNodeMergesLargeHeads() {
    readWhileANodeIsAdded(60_000);
  }

  @Test
  void itCanWhileTheHeadsAreSmall() {
    readWhileANodeIsAdded(100);
  }

  private void readWhileANodeIsAdded(int headBytes) {
    cluster = new SimulatedCluster(simulation, 256, ofMinutes(10), this::declare);
    start(6);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 3, 1);
    recordBytes = headBytes;
    for (int other = 0; other < 400; other++) {
      post(open(cluster.machine(other % 6), "room" + other), 1, 1);
    }
    simulation.runFor(ofSeconds(10));
    link.limit(BYTES_A_SECOND);
    List<Machine> readers = List.copyOf(simulation.machines());

    simulation.join();
    List<CompletableFuture<Records>> pages = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      readers.forEach(it -> pages.add(kind(it).read(ID, log.tip(), 0, log.tip().last(), 1_000)));
      simulation.runFor(ofSeconds(1));
    }
    simulation.runFor(ofSeconds(10));

    assertThat(pages.stream().filter(it -> it.state() != Future.State.SUCCESS).count())
        .as("failed reads")
        .isZero();
  }
}
