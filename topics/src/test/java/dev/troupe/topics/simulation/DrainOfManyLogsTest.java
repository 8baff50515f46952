package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T2. A drain is no cause for a gap, nor for a signal, however much the node retains. */
class DrainOfManyLogsTest {
  @Test
  void aNodeThatRetainsFourHundredMegabytesIsDrainedWithoutAGap() {
    drain(new BareTopics(3, new Retention(512 << 20, ofMinutes(1))), 400, 1_000_000);
  }

  @Test
  void control_theSameTopicsWithSmallMessages() {
    drain(new BareTopics(3, new Retention(512 << 20, ofMinutes(1))), 400, 10_000);
  }

  @Test
  void copiesThatStandInLineForLongAreNotGivenUp() {
    var cluster = new BareTopics(3, new Retention(128 << 20, ofMinutes(10)));
    var starts = new ArrayList<Position>();
    for (int i = 0; i < 60; i++) {
      cluster.place("topic" + i, 0);
      starts.add(cluster.post(0, "topic" + i, "first"));
      cluster.post(0, "topic" + i, padded("large", 1_000_000));
    }
    cluster.simulation().network().delay(cluster.nodes.machine(0), ofMillis(150));

    cluster.simulation().runUntil(ofMinutes(5), cluster.node(0).drain()::isDone);
    cluster.nodes.machine(0).kill();

    for (int i = 0; i < starts.size(); i++) {
      assertThat(cluster.subscribeAndAwait(1, "topic" + i, From.after(starts.get(i))))
          .containsExactly("large", "Live");
    }
  }

  private static void drain(BareTopics cluster, int topics, int bytes) {
    var transcripts = new ArrayList<List<String>>();
    String text = padded("post", bytes);
    for (int i = 0; i < topics; i++) {
      cluster.place("topic" + i, 0);
      cluster.post(0, "topic" + i, text);
      transcripts.add(cluster.subscribe(1, "topic" + i, From.now()));
    }
    Pid<String> bystander = cluster.processes(0).spawn((_, _) -> {});
    var remote = cluster.node(1).simulated().part(SimulatedProcesses.class).remote();
    CompletableFuture<Reason> signal =
        cluster.processes(1).whenDown(remote.pidOf(bystander.node(), bystander.number()));
    cluster.runFor(ofSeconds(2));
    cluster.simulation().network().delay(cluster.nodes.machine(0), ofMillis(15));

    cluster.nodes.await(cluster.node(0).drain());
    cluster.runFor(ofSeconds(10));

    long withAGap = transcripts.stream().filter(it -> it.contains("Gap NEW_EPOCH")).count();
    assertThat(List.of(withAGap, signal.thenApply(Reason::toString).getNow("no signal")))
        .as("the topics that showed a gap, and what a monitor of a living process was told")
        .containsExactly(0L, "no signal");
  }
}
