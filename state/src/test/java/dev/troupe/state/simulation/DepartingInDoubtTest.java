package dev.troupe.state.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.service.StateService;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * L11. Three nodes acknowledge a write beyond a cut. Two stay away, and the third loses its store
 * and hands over nothing. The doubt about its disk must outlive it.
 */
class DepartingInDoubtTest {
  private static final Agreed<Set<String>> UNSURE = new Agreed<>(Set.of(), false);

  private final Simulation simulation = new Simulation(1);
  private List<Machine> zone = List.of();
  private Damage cut = () -> {};

  @Test
  void theDoubtOutlivesARemovedNodeAndEndsOnceTheOthersHaveHandedOver() {
    removeAZone();
    Damage absence = handOverALostStore();
    assertThat(await(orders(member()).readAgreed())).isEqualTo(UNSURE);

    absence.heal();
    simulation.runFor(ofSeconds(15));

    assertThat(await(orders(member()).readAgreed())).isEqualTo(new Agreed<>(Set.of("paid"), true));
    assertThat(simulation.nodes()).allMatch(it -> it.part(StateService.class).vouchesForDisk());
  }

  @Test
  void itOutlivesAReplacedNodeToo() {
    var scenario = new ReplacedZoneScenario(simulation, ofSeconds(600));
    simulation.start(scenario, ReplacedZoneScenario.MACHINES);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    cutOffAZone();
    for (Machine original : zone) {
      Machine successor = simulation.replace(original);
      successor.start();
      simulation.runUntil(ofSeconds(30), () -> successor.node().view().isPresent());
    }

    handOverALostStore();

    assertThat(await(orders(member()).readAgreed())).isEqualTo(UNSURE);
  }

  @Test
  void aNodeThatJoinsLaterCountsItToo() {
    removeAZone();
    handOverALostStore();

    Machine newcomer = simulation.join();
    simulation.runFor(ofSeconds(20));

    assertThat(await(orders(newcomer).readAgreed())).isEqualTo(UNSURE);
  }

  @Test
  void aNodeWithAWholeStoreLeavesNoDoubt() {
    removeAZone();
    await(orders(zone.getFirst()).add("paid"));
    letOnlyOneHandOver();

    assertThat(await(orders(member()).readAgreed())).isEqualTo(new Agreed<>(Set.of("paid"), true));
  }

  private void removeAZone() {
    var scenario = new ZonesScenario(simulation);
    simulation.start(scenario, 9);
    simulation.runUntilPasses(ofSeconds(60), scenario.membership::checkProgress);
    cutOffAZone();
    simulation.runUntil(ofSeconds(60), () -> listed().size() == zone.size());
  }

  private void cutOffAZone() {
    zone = List.of(simulation.machine(0), simulation.machine(3), simulation.machine(6));
    cut = simulation.network().isolate(zone.toArray(Machine[]::new));
  }

  /** Returns what keeps the other two away. */
  private Damage handOverALostStore() {
    await(orders(zone.getFirst()).add("paid"));
    simulation.network().cut(List.of(zone.subList(0, 1), zone.subList(1, 3)));
    simulation.runFor(ofSeconds(5));
    SimulatedStorage.of(zone.getFirst()).become(MemoryStorage.Condition.DAMAGED);
    simulation.runFor(ofSeconds(5));
    return letOnlyOneHandOver();
  }

  private Damage letOnlyOneHandOver() {
    Damage absence = simulation.network().isolate(zone.get(1), zone.get(2));
    cut.heal();
    simulation.runUntil(ofSeconds(30), () -> listed().size() == 2);
    simulation.runFor(ofSeconds(60));
    return absence;
  }

  private Machine member() {
    return simulation.machine(1);
  }

  private List<NodeId> listed() {
    return member().node().part(Membership.class).status().removed();
  }

  private static SharedSet<String> orders(Machine machine) {
    return StateCluster.state(machine.node()).set("orders", String.class);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(ofSeconds(30), future::isDone);
    return future.join();
  }
}
