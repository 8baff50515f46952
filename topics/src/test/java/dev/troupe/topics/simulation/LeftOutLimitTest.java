package dev.troupe.topics.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T1321. Only a limit that is stated lowers what a cluster keeps. */
class LeftOutLimitTest {
  private static final Durability A_YEAR = Durability.DEFAULT.withAge(ofDays(365));
  private static final Durability LEFT_OUT = Durability.DEFAULT.withAgeOfAtLeast(ofSeconds(5));
  private static final Durability LOWERED = Durability.DEFAULT.withAge(ofSeconds(5));

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);
  private List<Topics<String>> kinds = List.of();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAgeThatIsLeftOutKeepsTheClustersAlsoForNewTopics(boolean isRestored) {
    restart(A_YEAR);
    publish("old");

    cluster.name = isRestored ? "restored" : cluster.name;
    restart(LEFT_OUT);
    publish("new");
    cluster.simulation().runFor(ofSeconds(70));
    restart(LEFT_OUT);
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(List.of(kept("old"), kept("new"))).containsOnly(1);
    restart(LOWERED);
    cluster.simulation().runFor(ofSeconds(15));
    assertThat(List.of(kept("old"), kept("new"))).containsOnly(0);
  }

  /** That is so after a minute without the kind, and in a folder from before format 8. */
  @Test
  void aTopicKeepsItsOwnAgeIfTheViewHasNone() {
    restart(A_YEAR);
    publish("old");
    cluster.simulation().machines().forEach(Machine::kill);
    cluster.simulation().machines().forEach(Machine::start);
    cluster.simulation().runFor(ofSeconds(70));

    restart(LEFT_OUT);
    assertThat(kept("old")).isOne();
    publish("new");
    restart(LEFT_OUT);
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(List.of(kept("old"), kept("new"))).containsExactly(1, 0);
  }

  private int kept(String topic) {
    return cluster.await(kinds.getFirst().get(topic).history(null, 9, null)).messages().size();
  }

  private void publish(String topic) {
    assertThat(cluster.await(kinds.getFirst().get(topic).publish("hello")))
        .isInstanceOf(Receipt.Accepted.class);
  }

  private void restart(Durability kept) {
    cluster.simulation().machines().forEach(Machine::kill);
    cluster.simulation().machines().forEach(Machine::start);
    kinds =
        cluster.simulation().nodes().stream()
            .map(node -> TopicsNode.of(node).service.durableTopics("rooms", String.class, kept))
            .toList();
    cluster.nodes.awaitReady();
    cluster.simulation().runFor(ofSeconds(3));
  }
}
