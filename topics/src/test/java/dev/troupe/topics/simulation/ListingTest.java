package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.topics.From;
import dev.troupe.topics.Subscribers;
import dev.troupe.topics.TopicUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A list of subscribers is whole, or says that it may not be. Node 0 asks, node 1 is the owner, and
 * nodes 2 and 3 have a subscriber each.
 */
class ListingTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final Subscribers BOTH = new Subscribers(2, List.of(), true);

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);

  @BeforeEach
  void subscribe() {
    cluster.place(LOBBY, 1);
    cluster.subscribe(2, LOBBY, From.now());
    cluster.subscribe(3, LOBBY, From.now());
    cluster.simulation().runFor(ofSeconds(6));
    assertThat(list()).isEqualTo(BOTH);
  }

  @Test
  void afterASubscribingNodesDeathThereIsNoListAtFirstAndThenOneThatIsNotCalledComplete() {
    cluster.machine(3).crash();

    repeatFor(ofSeconds(10), this::assertNoList);
    cluster.simulation().runFor(ofSeconds(4));
    assertThat(list()).isEqualTo(new Subscribers(1, List.of(), false));

    cluster.machine(3).start();
    cluster.nodes.awaitReady();
    cluster.simulation().runFor(ofSeconds(10));
    assertThat(list()).isEqualTo(new Subscribers(1, List.of(), true));
  }

  @Test
  void aDrainedNodeIsNotWaitedFor() {
    cluster.drainAndRestart(3);

    assertThat(list()).isEqualTo(new Subscribers(1, List.of(), false));
  }

  @Test
  void aDrainedNodeThatVanishesWhileItIsAskedDoesNotFailTheList() {
    cluster.await(cluster.nodes.node(3).drain());
    cluster.simulation().runFor(ofMillis(100));

    cluster.machine(3).crash();

    assertThat(list()).isEqualTo(new Subscribers(1, List.of(), false));
  }

  /** N62. */
  @Test
  void aNodeWhoseDrainWasCalledOffIsWaitedForAgain() {
    cluster.await(cluster.nodes.node(3).drain());
    cluster.nodes.node(3).callOffDrain();
    cluster.simulation().runFor(ofMillis(100));

    cluster.machine(3).crash();

    repeatFor(ofSeconds(10), this::assertNoList);
  }

  /** N62. */
  @Test
  void aDrainStandsWhenAnotherIsCalledOff() {
    cluster.await(cluster.nodes.node(3).drain());
    cluster.await(cluster.nodes.node(3).drain());
    cluster.nodes.node(3).callOffDrain();
    cluster.simulation().runFor(ofMillis(100));

    cluster.machine(3).crash();

    assertThat(list()).isEqualTo(new Subscribers(1, List.of(), false));
  }

  @Test
  void aDrainIsNotOverBeforeTheOthersHaveHeardOfIt() {
    Network.Damage stall =
        cluster
            .simulation()
            .network()
            .cutOneWay(
                List.of(cluster.machine(3)), List.of(cluster.machine(0), cluster.machine(1)));
    cluster.simulation().after(ofMillis(800), stall::heal);
    cluster.await(cluster.nodes.node(3).drain());
    cluster.machine(3).crash();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(list()).isEqualTo(new Subscribers(1, List.of(), false));
  }

  @Test
  void theDeathOfANodeWithoutSubscribersLeavesTheListAvailable() {
    cluster.machine(4).crash();
    cluster.simulation().runFor(ofSeconds(4));

    assertThat(list()).isEqualTo(new Subscribers(2, List.of(), false));
  }

  @Test
  void aNodeThatOnlyTheOwnerCannotReachIsStillAsked() {
    Network.Damage cut = cut(1, 3);
    repeatFor(ofSeconds(30), () -> assertThat(list().total()).isEqualTo(2));

    cut.heal();
    repeatFor(ofSeconds(15), () -> assertThat(list().total()).isEqualTo(2));
    assertThat(list()).isEqualTo(BOTH);
  }

  @Test
  void thereIsNoListWhileOnlyTheAskerCannotReachASubscribingNode() {
    cut(0, 3);

    repeatFor(ofSeconds(30), this::assertNoList);
  }

  @Test
  void afterARestartOfAllNoListIsCalledCompleteUntilTheKeptProcessesRunAgain() {
    List<TopicName> kept = IntStream.range(0, 20).mapToObj(i -> TopicName.room("r" + i)).toList();
    kept.forEach(room -> cluster.place(room, 2));
    cluster.simulation().machines().forEach(Machine::crash);
    cluster.simulation().machines().forEach(Machine::start);
    cluster.nodes.awaitReady();

    repeatFor(
        ofSeconds(20),
        () -> {
          var listing = cluster.topic(0, LOBBY).subscribers(10);
          if (cluster.await(listing.handle((list, _) -> list != null && list.complete()))) {
            assertThat(kept).allMatch(room -> cluster.entityStarts(room) == 2);
          }
        });
    assertThat(list().complete()).isTrue();
  }

  private Network.Damage cut(int one, int other) {
    return cluster
        .simulation()
        .network()
        .cut(List.of(List.of(cluster.machine(one)), List.of(cluster.machine(other))));
  }

  private void repeatFor(Duration duration, Runnable check) {
    long end = cluster.simulation().now() + duration.toNanos();
    while (cluster.simulation().now() < end) {
      check.run();
      cluster.simulation().runFor(ofMillis(200));
    }
  }

  private void assertNoList() {
    assertThatThrownBy(this::list).hasCauseInstanceOf(TopicUnavailableException.class);
  }

  private Subscribers list() {
    return cluster.await(cluster.topic(0, LOBBY).subscribers(10));
  }
}
