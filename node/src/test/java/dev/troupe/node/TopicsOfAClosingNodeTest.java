package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.topics.Topic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** T12. What has been asked of a topic gets an answer or fails, also if its node is closed. */
@Timeout(120)
class TopicsOfAClosingNodeTest {
  @Test
  void anOpenRequestForTheHeadOrTheSubscribersFailsWhenTheNodeCloses(@TempDir Path folder) {
    ask(folder, true);
  }

  @Test
  void control_theNodeStays(@TempDir Path folder) {
    ask(folder, false);
  }

  private static void ask(Path folder, boolean closes) {
    List<Plan> plans = Plans.threeOnLoopback();
    var cluster = ClusterFolder.init(folder, plans);
    List<Node> nodes =
        plans.stream().map(it -> Node.fromFile(cluster.configuration(it.name())).start()).toList();
    try {
      Topic<String> topic = nodes.getFirst().topics("news", String.class).get("sport");
      nodes.forEach(node -> node.awaitReady(Duration.ofSeconds(60)));
      nodes.get(1).close();
      nodes.get(2).close(); // No owner can be found now.

      List<CompletableFuture<?>> open =
          List.of(topic.publish("2:1"), topic.head(), topic.subscribers(10));
      if (closes) {
        nodes.getFirst().close();
      }

      await()
          .atMost(Duration.ofSeconds(15))
          .untilAsserted(
              () ->
                  assertThat(open)
                      .as("whether publish(), head() and subscribers() have ended")
                      .extracting(CompletableFuture::isDone)
                      .containsExactly(true, true, true));
    } finally {
      nodes.forEach(Node::close);
    }
  }
}
