package dev.troupe.names.simulation.node;

import static dev.troupe.names.simulation.HoldHistory.KNOWN_AFTER_MOVE;
import static dev.troupe.names.simulation.HoldHistory.UNKNOWN_AFTER_MOVE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.names.simulation.HoldHistory;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After every planned move, the winner is told who held the name last. {@link HoldHistory} checks
 * that it is never told wrongly. Half of the names have a process.
 */
class PreviousHolderTest {
  private static final String KIND = "room";
  private static final List<String> IDS = IntStream.range(0, 40).mapToObj(i -> "r" + i).toList();
  private static final List<String> RUNNING = IDS.subList(0, IDS.size() / 2);
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final HoldHistory history = new HoldHistory(simulation, _ -> {});
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, Duration.ofMinutes(10), this::declare);

  @Test
  void whenANameIsMovedAgainAndAgain() {
    begin(5);
    for (int nextOwner : List.of(1, 2, 3, 2, 3, 0)) {
      forAll(RUNNING, id -> room(4, id).moveTo("n" + nextOwner));
    }
    assertKnownAfterEveryMove(5 * RUNNING.size());
  }

  @Test
  void whenOtherNodesRaceTheHeirForTheName() {
    begin(5);
    simulation.every(ofMillis(1), this::locateAnyOnAnyNode);
    boolean hasAThirdNodeWon = false;
    for (int round = 0; round < 20 && !hasAThirdNodeWon; round++) {
      for (int nextOwner : List.of(1, 2)) {
        forAll(RUNNING, id -> room(4, id).moveTo("n" + nextOwner));
      }
      cluster.machine(3).node().pause(ofMillis(500));
      forAll(RUNNING, id -> room(4, id).moveTo("n3"));
      assertKnownAfterEveryMove(2 * RUNNING.size());
      hasAThirdNodeWon =
          history.latest().stream()
              .anyMatch(
                  it -> RUNNING.contains(it.ownership.id()) && it.node.machine().index() != 3);
    }
    assertThat(hasAThirdNodeWon).isTrue();
  }

  @Test
  void whenAStopTakesTheNameBetweenTheTwoHolders() {
    begin(5);
    forAll(RUNNING, id -> room(0, id).moveTo("n1"));
    awaitAllHeld();
    cluster.machine(2).node().pause(ofMillis(500));
    forAll(RUNNING, id -> room(0, id).moveTo("n2"));
    forAll(RUNNING, id -> room(3, id).stop());
    assertKnownAfterEveryMove(RUNNING.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void inARollingRestart(int nodes) {
    begin(nodes);
    for (int index = 0; index < nodes; index++) {
      int restarted = index;
      cluster.await(cluster.node(index).drain());
      cluster.machine(index).kill();
      cluster.machine(index).start();
      simulation.runUntil(PATIENCE, () -> cluster.node(restarted).isReady());
    }
    assertKnownAfterEveryMove(IDS.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void whileSeatsChangeHandsForAJoinAndForADrainForGood(int nodes) {
    begin(nodes);
    simulation.every(ofMillis(40), () -> room(0, simulation.pick(RUNNING)).moveTo(anyOfThree()));
    simulation.join();
    cluster.awaitReady();
    var left = cluster.machine(3).node().part(Membership.class).leave();
    cluster.await(left);
    assertKnownAfterEveryMove(IDS.size());
  }

  @Test
  void afterALostLease() {
    begin(5);
    assertKnownAfter(
        () -> {
          simulation.network().isolate(cluster.machine(1));
          simulation.runFor(ofSeconds(4));
        });
  }

  @Test
  void afterANodeIsClosed() {
    begin(5);
    var names = (NamesService) cluster.node(1).resources();
    assertKnownAfter(
        () -> {
          names.beginClosing();
          cluster.await(names.stopKept(ofSeconds(5)));
          simulation.runFor(ofMillis(100));
          assertThat(history.latest())
              .noneMatch(it -> it.isHeld() && it.node.machine().index() == 1);
        });
  }

  private void assertKnownAfter(Runnable endOfNodeOne) {
    NodeId one = cluster.machine(1).node().id();
    List<String> lost =
        history.latest().stream()
            .filter(it -> it.node.id().equals(one))
            .map(it -> it.ownership.id())
            .toList();
    endOfNodeOne.run();
    forAll(lost, id -> cluster.node(0).resources().locate(KIND, id, null));

    assertThat(history.latest())
        .filteredOn(it -> lost.contains(it.ownership.id()))
        .isNotEmpty()
        .allMatch(it -> one.equals(it.previous));
  }

  private void begin(int nodes) {
    simulation.start(cluster, nodes);
    cluster.awaitReady();
    forAll(IDS, id -> cluster.node(0).resources().locate(KIND, id, null));
    forAll(RUNNING, id -> room(0, id).start(Placement.BY_LOAD));
  }

  private void declare(WholeNode node) {
    node.resources()
        .keepAlive(
            KIND,
            history.factoryFor(node.simulated()),
            _ -> (_, _) -> {},
            KeepAliveOptions.DEFAULT);
  }

  private void locateAnyOnAnyNode() {
    NodeId likely = simulation.pick(simulation.nodes()).id();
    var _ = cluster.node(0).resources().locate(KIND, simulation.pick(RUNNING), likely);
  }

  private String anyOfThree() {
    return "n" + simulation.random().nextInt(3);
  }

  private Kept<Object> room(int node, String id) {
    return cluster.node(node).kept(KIND, id);
  }

  private void forAll(List<String> ids, Function<String, CompletableFuture<?>> request) {
    cluster.await(
        CompletableFuture.allOf(ids.stream().map(request).toArray(CompletableFuture[]::new)));
  }

  private void awaitAllHeld() {
    simulation.runUntil(
        PATIENCE, () -> history.latest().stream().allMatch(HoldHistory.Entry::isHeld));
  }

  private void assertKnownAfterEveryMove(int leastMoves) {
    awaitAllHeld();
    assertThat(simulation.counts()).doesNotContainKey(UNKNOWN_AFTER_MOVE);
    assertThat(simulation.counts().get(KNOWN_AFTER_MOVE)).isGreaterThanOrEqualTo(leastMoves);
  }
}
