package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.Saved;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of nine nodes in three zones, one dies, and then a whole zone. */
class LostZoneStoriesTest {
  private static final int COUNTERS = 32;

  private final List<Integer> found = new ArrayList<>();

  /** It stands for a long copy. */
  private long heirsHaveSettled;

  /** N460. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theGroupsGoOnOnceTheFirstNodesHeirsHaveCaughtUp(long seed) {
    var simulation = new Simulation(seed);
    var cluster = new SimulatedCluster(simulation, ofMinutes(1), node -> declare(simulation, node));
    simulation.start(cluster, 9);
    cluster.awaitReady();
    countAll(cluster, 0);

    cluster.machine(8).retire();
    simulation.runFor(ofSeconds(59));
    heirsHaveSettled = view(cluster).number();
    for (int heir : List.of(2, 5)) {
      LogService logs = cluster.machine(heir).node().part(LogService.class);
      cluster.node(heir).settlesWith(() -> Math.min(logs.settledView(), heirsHaveSettled));
    }
    simulation.runFor(ofSeconds(15));
    assertThat(view(cluster).groups()).anyMatch(group -> group.seats().size() == 6);
    List.of(0, 3, 6).forEach(node -> cluster.machine(node).retire());
    simulation.runFor(ofSeconds(20));
    heirsHaveSettled = Long.MAX_VALUE;
    simulation.runFor(ofSeconds(10));
    countAll(cluster, 1);

    simulation.runUntil(ofMinutes(2), () -> view(cluster).members().size() == 5);
    countAll(cluster, 2);
  }

  /** N460. Three of six seats are left, which is no majority. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theyDoAlsoIfItIsTheHeirsOwnZoneThatDies(long seed) {
    var simulation = new Simulation(seed);
    var cluster =
        new SimulatedCluster(simulation, ofSeconds(20), node -> declare(simulation, node));
    simulation.start(cluster, 9);
    cluster.awaitReady();
    countAll(cluster, 0);

    cluster.machine(8).retire();
    simulation.runUntil(
        ofMinutes(1), () -> view(cluster).groups().stream().anyMatch(it -> it.seats().size() == 6));
    List.of(2, 5).forEach(node -> cluster.machine(node).retire());

    simulation.runUntil(ofMinutes(2), () -> view(cluster).members().size() == 6);
    countAll(cluster, 1);
  }

  /** The heirs are among the three seats of six that are left, and have not merged. */
  @Test
  @KnownBug("N460")
  void theyDoAlsoIfAnotherZoneDiesAsTheCopyBegins() {
    loseAnotherZoneAfter(Duration.ZERO);
  }

  @Test
  void control_anotherZoneDiesAfterTheCopy() {
    loseAnotherZoneAfter(ofSeconds(20));
  }

  private void loseAnotherZoneAfter(Duration copying) {
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(simulation, ofSeconds(20), node -> declare(simulation, node));
    simulation.start(cluster, 9);
    cluster.awaitReady();
    countAll(cluster, 0);

    cluster.machine(8).retire();
    simulation.runUntil(
        ofMinutes(1), () -> view(cluster).groups().stream().anyMatch(it -> it.seats().size() == 6));
    simulation.runFor(copying);
    List.of(0, 3, 6).forEach(node -> cluster.machine(node).retire());
    simulation.runFor(ofMinutes(2));

    countAll(cluster, 1);
  }

  private void countAll(SimulatedCluster cluster, int saved) {
    found.clear();
    for (int id = 0; id < COUNTERS; id++) {
      var _ = cluster.node(1).<Integer>kept("counter", "c" + id).sendTracked(saved + 1);
    }
    cluster.simulation().runFor(ofSeconds(3));
    assertThat(found).hasSize(COUNTERS).containsOnly(saved);
  }

  private static View view(SimulatedCluster cluster) {
    return cluster.node(1).cluster().view().orElseThrow();
  }

  private void declare(Simulation simulation, WholeNode node) {
    SavingNode.install(simulation, node)
        .keepSaved("counter", Integer.class, 0, this::counter, KeepAliveOptions.DEFAULT);
  }

  private Behavior<Integer> counter(Saved<Integer> last) {
    return (_, number) -> {
      found.add(last.get());
      var _ = last.save(number);
    };
  }
}
