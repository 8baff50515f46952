package dev.troupe.state.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.Trial;
import dev.troupe.process.NodeId;
import dev.troupe.state.SharedSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A zone is cut off and replaced by new machines, and only then acknowledges a write. */
class ReplacedNodesTest {
  private final Simulation simulation = new Simulation(1);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theOldNodesHandOverBeforeTheyExit(boolean removedFirst, boolean fromSnapshots) {
    var scenario = new ReplacedZoneScenario(simulation, ofSeconds(removedFirst ? 5 : 600));
    simulation.start(scenario, ReplacedZoneScenario.MACHINES);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    List<Machine> zone =
        List.of(simulation.machine(0), simulation.machine(3), simulation.machine(6));
    Damage cut = simulation.network().isolate(zone.toArray(Machine[]::new));
    simulation.runUntil(ofSeconds(60), () -> !removedFirst || listed().size() == zone.size());
    for (Machine original : zone) {
      Machine successor = simulation.replace(original);
      if (fromSnapshots) {
        successor.restoreSnapshotOf(original);
      }
      successor.start();
      simulation.runUntil(ofSeconds(30), () -> successor.node().view().isPresent());
    }
    await(orders(zone.getFirst()).add("paid"));
    assertThat(listed()).hasSameSizeAs(zone);

    cut.heal();
    simulation.runUntil(
        ofSeconds(15), () -> zone.stream().noneMatch(it -> it.isRunning() || it.runsAlias()));

    assertThat(await(orders(simulation.machine(1)).read())).containsOnly("paid");
    assertThat(listed()).isEmpty();
  }

  /** C12. That the old machines are off does not put their later writes into the snapshots. */
  @Test
  void confirmingReplacementsFromSnapshotsLeavesTheOldStartsListed() {
    var scenario = new ReplacedZoneScenario(simulation, ofSeconds(600));
    simulation.start(scenario, ReplacedZoneScenario.MACHINES);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    List<Machine> zone =
        List.of(simulation.machine(0), simulation.machine(3), simulation.machine(6));
    var _ = simulation.network().isolate(zone.toArray(Machine[]::new));
    List<Machine> successors = zone.stream().map(this::replaceFromASnapshot).toList();
    await(orders(zone.getFirst()).add("paid"));
    zone.forEach(Machine::crash);

    successors.forEach(successor -> successor.node().part(Membership.class).confirm());
    simulation.runFor(ofSeconds(10));

    assertThat(await(orders(simulation.machine(1)).readAgreed()).byAllHomes()).isFalse();
    assertThat(listed()).hasSameSizeAs(zone);
  }

  private Machine replaceFromASnapshot(Machine original) {
    Machine successor = simulation.replace(original);
    successor.restoreSnapshotOf(original);
    successor.start();
    simulation.runUntil(ofSeconds(30), () -> successor.node().view().isPresent());
    return successor;
  }

  @Test
  void noAcknowledgedWriteIsLostWhenZonesAreReplacedAtRandom() {
    for (int seed = 1; seed <= 2; seed++) {
      new Trial(ReplacedZoneScenario::new, 9, ofSeconds(60)).run(seed);
    }
  }

  private List<NodeId> listed() {
    return simulation.machine(1).node().part(Membership.class).status().removed();
  }

  private static SharedSet<String> orders(Machine machine) {
    return StateCluster.state(machine.node()).set("orders", String.class);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(ofSeconds(30), future::isDone);
    return future.join();
  }
}
