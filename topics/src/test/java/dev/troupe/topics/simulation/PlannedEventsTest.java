package dev.troupe.topics.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A planned move, a crash in place and a passivation lose nothing, and show nothing. */
class PlannedEventsTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final TopicName CART = TopicName.cart("mine");
  private static final TopicName NEWS = TopicName.news("today");

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);

  @Test
  void aMoveShowsNothingAndTheRetainedMessagesFollow() {
    cluster.place(LOBBY, 1);
    Subscriber ada = cluster.subscribe(2, LOBBY, From.now());
    Position start = ada.position();
    cluster.post(0, LOBBY, "one");

    cluster.move(LOBBY, 3);
    cluster.post(0, LOBBY, "two");
    cluster.awaitRest();

    assertThat(ada.transcript()).containsExactly("Live", "one", "two");
    assertThat(cluster.subscribe(4, LOBBY, From.after(start)).transcript())
        .containsExactly("one", "two", "Live");
  }

  @Test
  void aConnectionThatIsResetAtAnyMomentOfAMoveCostsNothing() {
    cluster.place(LOBBY, 1);
    Subscriber ada = cluster.subscribe(2, LOBBY, From.now());
    Position start = ada.position();
    cluster.post(0, LOBBY, Collections.nCopies(10, "x".repeat(20_000)).toArray(String[]::new));

    for (int step = 0; step < 40; step++) {
      Machine owner = cluster.machine(step % 2 == 0 ? 1 : 3);
      cluster
          .simulation()
          .after(
              Duration.ofNanos(step * 400_000L), () -> cluster.simulation().network().reset(owner));
      cluster.startMove(LOBBY, step % 2 == 0 ? 3 : 1);
      cluster.simulation().runFor(ofSeconds(1));
    }

    assertThat(cluster.subscribe(4, LOBBY, From.after(start)).transcript())
        .hasSize(11)
        .noneMatch(line -> line.startsWith("Gap"));
  }

  @Test
  void aRollingRestartOfAllNodesLosesNothing() {
    for (TopicName topic : new TopicName[] {LOBBY, CART, NEWS}) {
      Position had = cluster.post(0, topic, "one");
      cluster.post(0, topic, "two");

      for (int machine = 0; machine < 5; machine++) {
        cluster.drainAndRestart(machine);
      }

      assertThat(cluster.subscribe(2, topic, From.after(had)).transcript())
          .as("%s", topic)
          .containsExactly("two", "Live");
    }
  }

  @Test
  void aDrainWaitsUntilALongLogHasBeenCopied() {
    cluster.place(LOBBY, 1);
    Position had = cluster.post(1, LOBBY, "one");
    cluster.post(1, LOBBY, Collections.nCopies(300, "x".repeat(30_000)).toArray(String[]::new));
    cluster.simulation().network().delay(cluster.machine(1), Duration.ofMillis(10));

    cluster.drainAndRestart(1);

    assertThat(cluster.subscribe(2, LOBBY, From.after(had)).transcript())
        .hasSize(301)
        .noneMatch(line -> line.startsWith("Gap"));
  }

  @Test
  void aCrashInPlaceShowsNothing() {
    Subscriber ada = cluster.subscribe(2, LOBBY, From.now());
    cluster.post(0, LOBBY, "one");

    cluster.crashEntity(cluster.machine(0).node(), LOBBY);
    cluster.simulation().runUntil(ofSeconds(1), () -> cluster.entityStarts(LOBBY) == 2);
    cluster.simulation().runFor(ofSeconds(1));
    cluster.post(0, LOBBY, "two");
    cluster.awaitRest();

    assertThat(ada.transcript()).containsExactly("Live", "one", "two");
  }

  @Test
  void aPassivatedEntityStaysAsleepUnderItsSubscribersAndGoesOnWhereItWas() {
    Subscriber ada = cluster.subscribe(2, CART, From.now());
    cluster.post(0, CART, "one");

    cluster.simulation().runFor(ofMinutes(3));
    cluster.subscribe(3, CART, From.now());
    assertThat(cluster.entityStarts(CART)).isOne();
    cluster.post(0, CART, "two");
    cluster.awaitRest();

    assertThat(cluster.entityStarts(CART)).isEqualTo(2);
    assertThat(ada.transcript()).containsExactly("Live", "one", "two");
  }

  @Test
  @KnownBug("T1138")
  void aReaderThatHasMissedNothingGetsNoGapAfterAPassivation() {
    Position last = cluster.post(0, CART, "one");
    cluster.simulation().runFor(ofMinutes(5));

    Subscriber ada = cluster.subscribe(2, CART, From.after(last));
    cluster.awaitRest();

    assertThat(ada.transcript()).containsExactly("Live");
  }
}
