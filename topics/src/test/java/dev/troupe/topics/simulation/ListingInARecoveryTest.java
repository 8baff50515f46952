package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.resource.Resources;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.state.author.Author;
import dev.troupe.topics.From;
import dev.troupe.topics.Subscribers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * L8. A list is not called complete while a kept subscriber is on its way back, however long that
 * takes. Node 0 asks, node 1 is the owner, and the subscriber begins on node 2.
 */
class ListingInARecoveryTest {
  private static final Duration LONG = ofSeconds(25);

  private final BareTopics cluster = new BareTopics(1, 5, _ -> TopicCluster.AMPLE, this::declare);
  private final List<Context<Object>> runs = new ArrayList<>();
  private Duration toStart = Duration.ZERO;
  private Runnable atNextStart = () -> {};
  private @Nullable Author lastAuthor;

  /** After so long the owner no longer has all nodes asked. */
  @BeforeEach
  void subscribe() {
    cluster.place("lobby", 1);
    cluster.subscribeAndAwait(1, "lobby", From.now());
    cluster.nodes.await(cluster.node(2).kept("listener", "ada").start(Placement.NEAR_CALLER));
    cluster.runFor(ofSeconds(75));
    assertThat(list()).isEqualTo(new Subscribers(2, List.of("listener/ada"), true));
  }

  @Test
  void whileItsStartTakesLongAfterItsNodeHasDiedAndComeBack() {
    toStart = LONG;
    cluster.nodes.machine(2).kill();
    cluster.nodes.machine(2).start();

    assertThatNoCompleteListLacksIt();
  }

  @Test
  void whileItsStartTakesLongAfterAMove() {
    toStart = LONG;
    var _ = cluster.node(2).kept("listener", "ada").moveTo("n3");

    assertThatNoCompleteListLacksIt();
  }

  /** T33. */
  @Test
  void oneWhoMovesBetweenTheAnswersOfTwoNodesIsCountedOnce() {
    assertThat(listDuringAMove(10)).isEqualTo(new Subscribers(3, List.of("listener/ada"), true));
  }

  @Test
  void norIsItCountedTwiceInACompleteListThatIsTooShortToNameIt() {
    assertThat(listDuringAMove(0)).matches(list -> list.total() == 3 || !list.complete());
    cluster.runFor(ofSeconds(1));
    assertThat(cluster.nodes.await(cluster.topic(0, "lobby").subscribers(0)))
        .isEqualTo(new Subscribers(3, List.of(), true));
  }

  /** T35. */
  @Test
  void thoseWithTheSameLocalNameOnSeveralNodesAreAllCounted() {
    subscribeCaches();

    assertThat(list().names()).containsExactlyInAnyOrder("listener/ada", "cache", "cache", "cache");
    assertThat(list()).matches(list -> list.total() == 5 && list.complete());
  }

  @Test
  void alsoBesideOneWhoMoves() {
    subscribeCaches();

    assertThat(listDuringAMove(10)).matches(list -> list.total() == 6 && list.complete());
  }

  /** Nodes 2 and 3 name it, and by the time that node 4 has answered it is on node 1. */
  @Test
  void oneWhoMovesTwiceDuringASurveyIsCountedOnceToo() {
    cluster.subscribeAndAwait(4, "lobby", From.now());
    var stall =
        cluster
            .simulation()
            .network()
            .cutOneWay(List.of(cluster.nodes.machine(0)), List.of(cluster.nodes.machine(4)));
    cluster.simulation().after(ofMillis(2200), stall::heal);
    cluster
        .simulation()
        .after(
            ofMillis(1700),
            () -> {
              var _ = cluster.node(3).kept("listener", "ada").moveTo("n1");
            });

    assertThat(listDuringAMove(10)).isEqualTo(new Subscribers(4, List.of("listener/ada"), true));
  }

  private void subscribeCaches() {
    for (int node = 2; node < 5; node++) {
      Pid<Object> cache = cluster.processes(node).spawn((_, _) -> {});
      cluster.processes(node).localName("cache", Object.class).register(cache);
      var _ = cluster.topic(node, "lobby").subscribe(cache, From.now(), event -> event);
    }
    cluster.runFor(ofSeconds(5));
  }

  /** Node 2 answers at once, and node 3 when the subscriber has moved there. */
  private Subscribers listDuringAMove(int limit) {
    cluster.subscribeAndAwait(3, "lobby", From.now());
    var stall =
        cluster
            .simulation()
            .network()
            .cutOneWay(List.of(cluster.nodes.machine(0)), List.of(cluster.nodes.machine(3)));
    cluster.simulation().after(ofSeconds(1), stall::heal);
    var listing = cluster.topic(0, "lobby").subscribers(limit);
    cluster.runFor(ofMillis(100));
    var _ = cluster.node(2).kept("listener", "ada").moveTo("n3");
    return cluster.nodes.await(listing);
  }

  /** T25. */
  @Test
  void whileAnOpenWriteHoldsUpItsMove() {
    Author author = Objects.requireNonNull(lastAuthor);
    assertThat(author.beginWrite()).isTrue();
    cluster.simulation().after(ofSeconds(9), author::endWrite);
    var _ = cluster.node(2).kept("listener", "ada").moveTo("n3");

    assertThatNoCompleteListLacksIt();
  }

  /** T26. The stall is too short for anybody to take that node for out of reach. */
  @Test
  void whileTheNodeThatItMovesToStalls() {
    toStart = ofMillis(50);
    atNextStart = () -> cluster.nodes.machine(3).node().pause(ofMillis(2500));
    var _ = cluster.node(2).kept("listener", "ada").moveTo("n3");

    assertThatNoCompleteListLacksIt(3); // The stall costs it its name, so it starts once more.
  }

  @Test
  void whileItWaitsForItsRestart() {
    cluster.processes(2).kill(runs.getLast().pid());

    assertThatNoCompleteListLacksIt();
  }

  /** T28. */
  @Test
  void whileItsNodeStallsAfterItsCrash() {
    cluster.nodes.await(cluster.node(2).kept("quick", "bob").start(Placement.NEAR_CALLER));
    cluster.runFor(ofSeconds(10));
    toStart = ofMillis(300);
    cluster.processes(2).kill(runs.getLast().pid());
    cluster.runFor(ofMillis(100));
    cluster.nodes.machine(2).node().pause(ofMillis(2300));

    var lists = new ArrayList<Subscribers>();
    for (int look = 0; look < 400; look++) {
      var _ = cluster.topic(0, "lobby").subscribers(10).thenAccept(lists::add);
      cluster.runFor(ofMillis(50));
    }

    assertThat(lists).allMatch(it -> it.total() == 3 || !it.complete(), "whole, or not complete");
    assertThat(list().complete()).isTrue();
  }

  /** N39. Every shard is compared with the ledger once in five minutes. */
  @Test
  void butItIsOnceTheKindOfAnOrphanIsRetired() {
    restartWithoutTheOrphansKind();
    assertThat(list().complete()).isFalse();

    cluster.nodes.await(cluster.node(0).names().retireKind("report"));

    for (int look = 0; look < 30; look++) {
      cluster.runFor(ofSeconds(11));
      assertThat(list().complete()).isTrue();
    }
  }

  @Test
  void control_itIsOnceThatKindIsHostedAgain() {
    restartWithoutTheOrphansKind();
    hostReports();
    cluster.runFor(ofSeconds(30));

    assertThat(list().complete()).isTrue();
  }

  private void restartWithoutTheOrphansKind() {
    hostReports();
    cluster.runFor(ofSeconds(1));
    cluster.nodes.await(cluster.node(4).kept("report", "daily").start(Placement.NEAR_CALLER));
    cluster.nodes.machine(4).kill();
    cluster.nodes.machine(4).start();
    cluster.runFor(ofSeconds(60));
  }

  private void hostReports() {
    cluster.node(4).names().keepAlive("report", _ -> (_, _) -> {});
  }

  private void assertThatNoCompleteListLacksIt() {
    assertThatNoCompleteListLacksIt(2);
  }

  private void assertThatNoCompleteListLacksIt(int starts) {
    for (int look = 0; look < 250; look++) {
      cluster.runFor(ofMillis(200));
      assertThat(list()).matches(it -> it.total() == 2 || !it.complete(), "whole, or not complete");
    }
    assertThat(runs).hasSize(starts);
    assertThat(list().complete()).isTrue();
  }

  private Subscribers list() {
    var none = new Subscribers(0, List.of(), false);
    return cluster.nodes.await(cluster.topic(0, "lobby").subscribers(10).exceptionally(_ -> none));
  }

  private Resources declare(WholeNode node) {
    var options = KeepAliveOptions.DEFAULT.withBackoff(new Backoff(LONG, LONG, 0));
    node.names().keepAlive("listener", _ -> new Listener(node), options.withoutRebalancing());
    node.names()
        .keepAlive("quick", _ -> new Listener(node), KeepAliveOptions.DEFAULT.withoutRebalancing());
    return node.resources();
  }

  private final class Listener implements Behavior<Object> {
    private final int machine;

    Listener(WholeNode node) {
      machine = node.simulated().machine().index();
    }

    @Override
    public void onStart(Context<Object> self) {
      runs.add(self);
      atNextStart.run();
      atNextStart = () -> {};
      lastAuthor = Caller.actWith(Author.class, author -> Objects.requireNonNull(author));
      var _ = self.receive(toStart);
      cluster.topic(machine, "lobby").subscribe(self.pid(), From.now(), event -> event);
    }

    @Override
    public void onMessage(Context<Object> self, Object event) {}
  }
}
