package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Behavior;
import dev.troupe.state.SharedFlag;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes lose power, and one is late. Its disk may have the only copy of a write. */
class PowerCutTest {
  private static final int KEYS = 40;

  record Nothing() {}

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "2, 4", "3, 2", "4, 3"})
  void fourOfFiveServeOnAnOperatorsWordAlthoughOneOfThemHasAnOldDisk(int absent, int old) {
    SimulatedCluster cluster = start(5);
    Simulation simulation = cluster.simulation();
    cluster.machine(old).backUpDisk();
    flags(cluster, old).forEach(flag -> cluster.await(flag.enable()));
    cluster.await(cluster.node(absent).kept("room", "lobby").start());
    simulation.machines().forEach(Machine::crash);
    cluster.machine(old).restoreOldDisk();
    simulation.machines().stream().filter(it -> it.index() != absent).forEach(Machine::start);

    declareDown(cluster, old, absent);
    simulation.runUntil(
        ofSeconds(25),
        () -> simulation.nodes().stream().allMatch(it -> WholeNode.of(it).isReady()));

    assertThat(flags(cluster, old)).allMatch(flag -> cluster.await(flag.read()));
    cluster.await(cluster.node(old).kept("room", "lobby").reach());
    cluster.await(cluster.node(old).state().flag("later").enable());

    simulation.runUntil(
        ofSeconds(30),
        () -> cluster.machine(old).node().view().orElseThrow().members().size() == 4);
    cluster.machine(absent).start();
    cluster.awaitReady();
    assertThat(flags(cluster, absent)).allMatch(flag -> cluster.await(flag.read()));
    assertThat(cluster.await(cluster.node(absent).state().flag("later").read())).isTrue();
  }

  /** D61. */
  @Test
  void soTheyDoIfTwoRestartAgainBeforeTheyHaveCaughtUp() {
    SimulatedCluster cluster = start(5);
    Simulation simulation = cluster.simulation();
    flags(cluster, 0).forEach(flag -> cluster.await(flag.enable()));
    simulation.machines().forEach(Machine::crash);
    simulation.machines().subList(0, 4).forEach(Machine::start);
    declareDown(cluster, 0, 4);
    simulation.runUntil(ofSeconds(30), () -> cluster.machine(3).node().view().isPresent());

    simulation.machines().subList(2, 4).forEach(Machine::kill);
    simulation.machines().subList(2, 4).forEach(Machine::start);
    simulation.runFor(ofSeconds(30));

    assertThat(flags(cluster, 0)).allMatch(flag -> cluster.await(flag.read()));
  }

  /** D600. */
  @Test
  void fourOfFiveSeatsAnswerNoReadWhileTheOnlyCopyMayBeOnTheFifth() {
    SimulatedCluster cluster = start(6);
    Simulation simulation = cluster.simulation();
    var voters = cluster.machine(0).node().part(Membership.class).status().voters();
    Machine late =
        simulation.machines().stream()
            .filter(it -> !voters.contains(it.node().id()))
            .findFirst()
            .orElseThrow();
    List<Machine> others = simulation.machines().stream().filter(it -> it != late).toList();
    View view = late.node().view().orElseThrow();
    String key =
        IntStream.range(0, KEYS)
            .mapToObj(i -> "k" + i)
            .filter(it -> view.group(view.shardOf(it)).homes().contains(late.name()))
            .findFirst()
            .orElseThrow();
    List<Machine> old =
        others.stream()
            .filter(it -> view.group(view.shardOf(key)).homes().contains(it.name()))
            .toList();
    int reader = old.getFirst().index();
    old.forEach(Machine::backUpDisk);
    cluster.await(cluster.node(reader).state().flag(key).enable());

    simulation.machines().forEach(Machine::crash);
    old.forEach(Machine::restoreOldDisk);
    others.forEach(Machine::start);
    simulation.runFor(ofSeconds(40));
    var early = cluster.node(reader).state().flag(key).read();
    simulation.runFor(ofSeconds(50));
    assertThat(early).isCompletedExceptionally();

    late.start();
    cluster.awaitReady();
    assertThat(cluster.await(cluster.node(reader).state().flag(key).read())).isTrue();
  }

  @Test
  void theyWaitIfTwoOfThemHaveEmptyDisks() {
    SimulatedCluster cluster = start(5);
    List<Machine> machines = cluster.simulation().machines();
    machines.forEach(Machine::crash);
    machines.subList(2, 4).forEach(Machine::emptyDisk);
    machines.subList(0, 4).forEach(Machine::start);

    cluster.simulation().runFor(ofSeconds(90));

    assertThat(cluster.simulation().nodes()).allMatch(node -> node.view().isEmpty());
  }

  @Test
  void twoOfThreeWaitForTheThird() {
    SimulatedCluster cluster = start(3);
    List<Machine> machines = cluster.simulation().machines();
    machines.forEach(Machine::crash);
    machines.subList(0, 2).forEach(Machine::start);

    cluster.simulation().runFor(ofSeconds(90));

    assertThat(cluster.simulation().nodes()).allMatch(node -> node.view().isEmpty());
  }

  private static void declareDown(SimulatedCluster cluster, int told, int absent) {
    cluster.simulation().runFor(ofSeconds(2));
    var _ = cluster.machine(told).node().part(Membership.class).declareDown("n" + absent);
  }

  private static SimulatedCluster start(int nodes) {
    Behavior<Nothing> room = (_, _) -> {};
    return SimulatedCluster.start(1, nodes, node -> node.names().keepAlive("room", _ -> room));
  }

  private static List<SharedFlag> flags(SimulatedCluster cluster, int node) {
    return IntStream.range(0, KEYS)
        .mapToObj(i -> cluster.node(node).state().flag("k" + i))
        .toList();
  }
}
