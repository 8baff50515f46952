package dev.troupe.state.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import dev.troupe.state.SharedSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A zone is cut off until its nodes are removed, and then acknowledges a write. */
class RemovedNodesTest {
  private final Simulation simulation = new Simulation(1);
  private final ZonesScenario scenario = new ZonesScenario(simulation);
  private List<Machine> zone = List.of();
  private List<NodeId> removed = List.of();
  private Damage cut = () -> {};

  @BeforeEach
  void writeInARemovedZone() {
    simulation.start(scenario, 9);
    simulation.runUntilPasses(ofSeconds(60), scenario.membership::checkProgress);
    zone = List.of(simulation.machine(0), simulation.machine(3), simulation.machine(6));
    removed = zone.stream().map(machine -> machine.node().id()).toList();
    cut = simulation.network().isolate(zone.toArray(Machine[]::new));
    simulation.runUntil(ofSeconds(60), () -> listed().size() == zone.size());
    await(orders(zone.getFirst()).add("paid"));
  }

  @Test
  void theyAreListedUntilTheyHaveHandedOverAndOnlyThenExit() {
    assertThat(listed()).containsExactlyInAnyOrderElementsOf(removed);

    cut.heal();
    simulation.runUntil(ofSeconds(10), () -> zone.stream().allMatch(Machine::isRetired));

    assertThat(await(orders(member()).read())).containsOnly("paid");
    assertThat(listed()).isEmpty();
  }

  @Test
  void theyHandOverAfterARestartOnTheirOldDisksToo() {
    zone.forEach(Machine::crash);
    cut.heal();
    zone.forEach(Machine::start);
    simulation.runUntil(ofSeconds(10), () -> listed().isEmpty());
    simulation.runFor(ofSeconds(3));

    assertThat(await(orders(member()).read())).containsOnly("paid");
  }

  @Test
  void theyWaitForAHomeThatIsAway() {
    Machine home =
        simulation.machine(StateCluster.state(member().node()).homes("orders").getLast());
    simulation.network().cut(List.of(zone, List.of(home)));
    cut.heal();
    simulation.runFor(ofSeconds(30));

    assertThat(zone).allMatch(Machine::isRunning);
    assertThat(listed()).containsExactlyInAnyOrderElementsOf(removed);
  }

  @Test
  void anEmptyDiskUnderTheSameNameClearsNothingButAnOperatorsWordDoes() {
    zone.forEach(Machine::crash);
    cut.heal();
    zone.getFirst().emptyDisk();
    zone.getFirst().start();
    simulation.runUntil(ofSeconds(10), () -> zone.getFirst().node().view().isPresent());
    assertThat(listed()).containsExactlyInAnyOrderElementsOf(removed);

    await(membership().declareDown(removed.getFirst().toString()));
    await(membership().declareDown(removed.getLast().name()));

    assertThat(listed()).containsOnly(removed.get(1));
    assertThat(member().node().view().orElseThrow().members()).containsKey("n0");
  }

  private Machine member() {
    return simulation.machine(1);
  }

  private Membership membership() {
    return member().node().part(Membership.class);
  }

  private List<NodeId> listed() {
    return membership().status().removed();
  }

  private static SharedSet<String> orders(Machine machine) {
    return StateCluster.state(machine.node()).set("orders", String.class);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(ofSeconds(30), future::isDone);
    return future.join();
  }
}
