package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.process.Behavior;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three of a name's five seats are cut off with its holder, and an orchestrator replaces some. */
class NamesakesTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 9, _ -> {});
  private final Simulation simulation = cluster.simulation();

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, true", "3, false", "3, true"})
  void theOtherSideRefusesTheNameForAsLongAsItsHolderLives(int replaced, boolean snapshots) {
    String name =
        IntStream.range(0, 100)
            .mapToObj(i -> "lock" + i)
            .filter(it -> seatsToCut(it).size() == 3)
            .findFirst()
            .orElseThrow();
    List<Machine> side = seatsToCut(name);
    Machine home = side.getLast();
    Machine rival =
        simulation.machines().stream().filter(it -> !side.contains(it)).findFirst().orElseThrow();
    Pid<String> holder = spawn(home);
    assertThat(register(home, name, holder)).isInstanceOf(Registration.Held.class);

    var cut = simulation.network().isolate(side.toArray(Machine[]::new));
    for (Machine original : side.subList(0, replaced)) {
      Machine successor = simulation.replace(original);
      if (snapshots) {
        successor.restoreSnapshotOf(original);
      }
      successor.start();
      simulation.runUntil(ofSeconds(20), () -> successor.node().view().isPresent());
    }
    simulation.runFor(ofSeconds(15));

    assertThat(home.node().part(SimulatedProcesses.class).engine().isAlive(holder)).isTrue();
    assertThat(register(rival, name, spawn(rival))).isInstanceOf(Registration.NoMajority.class);

    cut.heal();
    side.subList(0, replaced).forEach(Machine::retire);
    if (replaced == 3) {
      side.forEach(old -> cluster.machine(old.index()).node().part(Membership.class).confirm());
    }
    cluster.awaitReady();
    simulation.runFor(ofSeconds(4));
    assertThat(register(rival, name, spawn(rival))).isNotInstanceOf(Registration.NoMajority.class);
  }

  /** Up to three seats of the name's group, of which at most two vote. */
  private List<Machine> seatsToCut(String name) {
    List<String> voters =
        cluster.machine(0).node().part(Membership.class).status().voters().stream()
            .map(NodeId::name)
            .toList();
    List<String> seats = nameOn(cluster.machine(0), name).replicaGroup().subList(0, 3);
    return voters.containsAll(seats) ? List.of() : seats.stream().map(simulation::machine).toList();
  }

  private Registration<String> register(Machine machine, String name, Pid<String> pid) {
    return cluster.await(nameOn(machine, name).register(pid));
  }

  private static Name<String> nameOn(Machine machine, String name) {
    return WholeNode.of(machine.node()).names().name(name, String.class);
  }

  private static Pid<String> spawn(Machine machine) {
    return WholeNode.of(machine.node()).processes().spawn((Behavior<String>) (_, _) -> {});
  }
}
