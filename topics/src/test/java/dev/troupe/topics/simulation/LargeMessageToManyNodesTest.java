package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.From;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * T4. "A message may take 16 MiB." A simulated node may queue 512 MiB for all its peers, as a real
 * one with a heap of 2 GiB. It needs about 3 GiB of heap.
 */
class LargeMessageToManyNodesTest {
  private static final int NODES = 40;

  @Test
  @KnownBug("T4")
  void oneLargeMessageEndsNoStreamOfItsOwner() {
    publish(16_000_000);
  }

  @Test
  void control_aSmallerMessage() {
    publish(1_000_000);
  }

  private static void publish(int bytes) {
    var cluster = new BareTopics(NODES, TopicCluster.AMPLE);
    cluster.place("lobby", 0);
    Pid<String> bystander = cluster.processes(0).spawn((_, _) -> {});
    var transcripts = new ArrayList<List<String>>();
    var signals = new ArrayList<Reason>();
    for (int machine = 1; machine < NODES; machine++) {
      transcripts.add(cluster.subscribeAndAwait(machine, "lobby", From.now()));
      var remote = cluster.node(machine).simulated().part(SimulatedProcesses.class).remote();
      var _ =
          cluster
              .processes(machine)
              .whenDown(remote.pidOf(bystander.node(), bystander.number()))
              .thenAccept(signals::add);
    }
    cluster.runFor(ofSeconds(1));

    cluster.post(0, "lobby", padded("large", bytes));
    cluster.runFor(ofSeconds(10));

    assertThat(signals)
        .as("what the monitors of a living process on the owner were told")
        .isEmpty();
    assertThat(transcripts).containsOnly(List.of("Live", "large"));
  }
}
