package dev.troupe.topics.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.process.Pid;
import dev.troupe.topics.Durability;
import dev.troupe.topics.History;
import dev.troupe.topics.Topic;
import dev.troupe.topics.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is read of a durable topic takes bounded memory, however large its messages are. */
class LargeReadsTest {
  private static final String LARGE = "x".repeat(1 << 20);

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);

  /** T641. */
  @Test
  void anExportersBatchIsBoundedThoughEachTopicHasALargeMessage() {
    List<Topics<String>> kinds = restart();
    for (int topic = 0; topic < 36; topic++) {
      cluster.await(kinds.getFirst().get("scan " + topic).publish(LARGE));
    }
    List<Integer> batches = new ArrayList<>();
    kinds.forEach(kind -> kind.export(events -> batches.add(events.size())));
    cluster.simulation().runFor(Duration.ofSeconds(5));

    assertThat(batches).allMatch(size -> size <= 8);
    assertThat(batches.stream().mapToInt(size -> size).sum()).isEqualTo(36);
  }

  /** S640. */
  @Test
  void aCrowdThatReadsFromOtherNodesDisksEndsNoStream() {
    cluster.await(restart().getFirst().get("scan").publish(LARGE));
    Topic<String> topic = restart().getFirst().get("scan");
    cluster.await(topic.history(null, 1, null));
    List<NodeEvent> events = new ArrayList<>();
    for (var node : cluster.simulation().nodes()) {
      Pid<NodeEvent> watcher =
          TopicsNode.of(node).processes().spawn((_, event) -> events.add(event));
      node.part(SimulatedProcesses.class).remote().subscribe(watcher, event -> event);
      node.machine().hangDisk(Duration.ofMillis(400));
    }

    var pages =
        Stream.generate(() -> topic.history(null, 1, null).thenApply(History::more))
            .limit(200)
            .toList();
    cluster.simulation().runFor(Duration.ofSeconds(10));

    assertThat(pages).allMatch(CompletableFuture::isDone);
    assertThat(events).hasSize(6).allMatch(NodeEvent.Up.class::isInstance);
    assertThat(cluster.await(topic.history(null, 1, null)).messages()).hasSize(1);
  }

  private List<Topics<String>> restart() {
    cluster.simulation().machines().forEach(Machine::kill);
    cluster.simulation().machines().forEach(Machine::start);
    List<Topics<String>> kinds =
        cluster.simulation().nodes().stream()
            .map(node -> TopicsNode.of(node).service)
            .map(it -> it.durableTopics("scans", String.class, Durability.DEFAULT))
            .toList();
    cluster.nodes.awaitReady();
    cluster.simulation().runFor(Duration.ofSeconds(5));
    return kinds;
  }
}
