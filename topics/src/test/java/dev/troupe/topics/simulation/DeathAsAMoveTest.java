package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.simulation.LogDisk;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.topics.From;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A durable topic's subscribers hear of its owner's death only if the next owner is late. */
class DeathAsAMoveTest {
  private static final TopicName LOBBY = TopicName.room("lobby");

  private final TopicCluster cluster = TopicCluster.startDurable(1, 5, TopicCluster.AMPLE);
  private Subscriber ada;

  @BeforeEach
  void subscribe() {
    cluster.place(LOBBY, 1);
    ada = cluster.subscribe(2, LOBBY, From.now());
    cluster.post(0, LOBBY, "hello");
    cluster.simulation().runFor(ofSeconds(25));
  }

  @Test
  void nobodyIsToldIfTheNextOwnerIsInTime() {
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(6));
    cluster.post(0, LOBBY, "again");
    cluster.awaitRest();

    assertThat(ada.transcript()).containsExactly("Live", "hello", "again");
  }

  @Test
  void otherwiseTheyAreToldWithinFourSeconds() {
    cluster.simulation().machines().forEach(it -> LogDisk.of(it).become(Condition.NOT_SYNCING));
    cluster.machine(1).crash();

    cluster.simulation().runFor(ofSeconds(3));
    assertThat(ada.transcript()).containsExactly("Live", "hello");
    cluster.simulation().runFor(ofMillis(600));
    assertThat(ada.transcript()).containsExactly("Live", "hello", "Suspended");
  }

  @Test
  void andAtOnceIfSeveralNodesAreSilent() {
    cluster.machine(1).crash();
    cluster.machine(3).crash();
    cluster.simulation().runFor(ofMillis(2400));

    assertThat(ada.transcript()).startsWith("Live", "hello", "Suspended");
  }

  /** R2124. The streams have ended when the relay hears of the silence. */
  @Test
  void alsoIfThatNewsIsHeldUp() {
    cluster.simulation().machines().forEach(it -> LogDisk.of(it).become(Condition.NOT_SYNCING));
    cluster.machine(1).crash();
    cluster.machine(3).crash();
    cluster.machine(2).node().holdUpSignals(ofMillis(3100));
    cluster.simulation().runFor(ofMillis(3300));

    assertThat(ada.transcript()).containsExactly("Live", "hello", "Suspended");
  }

  /** R2124. */
  @Test
  void theWaitForTheNextOwnerCountsFromTheSilence() {
    cluster.simulation().machines().forEach(it -> LogDisk.of(it).become(Condition.NOT_SYNCING));
    cluster.machine(1).crash();
    cluster.machine(2).node().holdUpSignals(ofMillis(2700));
    cluster.simulation().runFor(ofMillis(3600));

    assertThat(ada.transcript()).containsExactly("Live", "hello", "Suspended");
  }

  /** R2123. */
  @Test
  void alsoOnANodeWhoseTimersAreLate() {
    cluster.machine(1).crash();
    cluster.machine(3).crash();
    for (int round = 0; round < 25; round++) {
      cluster.machine(2).node().pause(ofMillis(99));
      cluster.simulation().runFor(ofMillis(100));
    }

    assertThat(ada.transcript()).startsWith("Live", "hello", "Suspended");
  }
}
