package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T2300. Node 0 owns the topic. A cut stands in for the queues on the way to node 2's relay. */
class LiveBehindARelayTest {
  private static final String HALL = "hall";

  private final BareTopics cluster = new BareTopics(5, TopicCluster.AMPLE);
  private final Network.Damage cut;
  private final List<String> heard;

  LiveBehindARelayTest() {
    cluster.place(HALL, 0);
    cluster.subscribeAndAwait(2, HALL, From.now());
    Position had = cluster.post(0, HALL, "old");
    cluster.runFor(ofSeconds(1));
    cut = cluster.simulation().network().isolate(cluster.nodes.machine(2));
    cluster.post(0, HALL, "new");
    cluster.runFor(ofSeconds(1));
    heard = cluster.subscribe(2, HALL, From.after(had));
  }

  @Test
  void aSubscriberIsNotLiveWithoutWhatWasAcceptedBeforeItSubscribed() {
    cluster.runFor(ofMillis(500));
    cut.heal();
    cluster.runFor(ofSeconds(10));

    assertThat(heard).containsExactly("new", "Live");
  }

  @Test
  void oneThatBeginsNowBeginsAfterIt() {
    List<String> newcomer = cluster.subscribe(2, HALL, From.now());
    cluster.runFor(ofMillis(500));
    cut.heal();
    cluster.runFor(ofSeconds(10));
    cluster.post(0, HALL, "next");
    cluster.runFor(ofSeconds(1));

    assertThat(newcomer).containsExactly("Live", "next");
  }

  @Test
  void itIsSuspendedInTimeAndMissesNothing() {
    cluster.runFor(ofSeconds(4));
    assertThat(heard).endsWith("Suspended");

    cut.heal();
    cluster.runFor(ofSeconds(30));
    assertThat(heard).endsWith("Suspended", "new", "Live").containsOnlyOnce("new");
  }
}
