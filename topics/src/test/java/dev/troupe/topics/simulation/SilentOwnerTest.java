package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.topics.From;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Subscribers hear of a silent owner before its stream ends, but not of a stall. */
class SilentOwnerTest {
  private final BareTopics cluster = new BareTopics(5, TopicCluster.AMPLE);
  private List<String> heard = List.of();

  @BeforeEach
  void subscribe() {
    cluster.place("hall", 0);
    heard = cluster.subscribeAndAwait(1, "hall", From.now());
    cluster.post(0, "hall", "before");
    cluster.runFor(ofMillis(20));
  }

  @Test
  void aStallOfOneAndAHalfSecondsIsNotTold() {
    cutFor(1500).heal();
    cluster.runFor(ofSeconds(5));

    assertThat(heard).containsExactly("Live", "before", "during");
  }

  @Test
  void aLongerOneIsToldAndEndsWithNothingLost() {
    Damage cut = cutFor(2400);
    assertThat(heard).containsExactly("Live", "before", "Suspended");

    cut.heal();
    cluster.runFor(ofMillis(500));
    cluster.post(0, "hall", "after");
    cluster.runFor(ofSeconds(5));

    assertThat(heard).containsExactly("Live", "before", "Suspended", "during", "Live", "after");
  }

  @Test
  void theEndOfTheStreamIsNotToldAgain() {
    cutFor(4500);

    assertThat(heard).containsExactly("Live", "before", "Suspended");
  }

  private Damage cutFor(int millis) {
    var machines = cluster.nodes;
    Damage cut =
        cluster
            .simulation()
            .network()
            .cut(List.of(List.of(machines.machine(0)), List.of(machines.machine(1))));
    cluster.post(0, "hall", "during");
    cluster.runFor(ofMillis(millis));
    return cut;
  }
}
