package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.Saved;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of nine nodes in three zones, one dies, and then a whole zone. */
class LostZoneStoriesTest {
  private static final int COUNTERS = 32;

  private final List<Integer> found = new ArrayList<>();

  /** It stands for a copy that takes as long as the test wants. */
  private long heirsHaveSettled = Long.MAX_VALUE;

  /** N460, as in the workload {@code thirty}. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theGroupsGoOnHoweverLongTheFirstNodesHistoryIsCopied(long seed) {
    SimulatedCluster cluster = loseANode(seed, ofMinutes(1));
    Simulation simulation = cluster.simulation();
    simulation.runFor(ofSeconds(44));
    assertThat(view(cluster).groups()).allMatch(group -> group.places().size() == 5);
    copyForEver(cluster);
    simulation.runFor(ofSeconds(11));
    assertThat(view(cluster).groups())
        .anyMatch(group -> group.places().contains("n8"))
        .allMatch(group -> group.seats().size() == 5 && !group.seats().contains("n8"));

    List.of(0, 3, 6).forEach(node -> cluster.machine(node).retire());
    simulation.runFor(ofSeconds(10));
    countAll(cluster, 1);

    heirsHaveSettled = Long.MAX_VALUE;
    simulation.runUntil(ofMinutes(2), () -> view(cluster).members().size() == 5);
    countAll(cluster, 2);
  }

  /** N460. That zone has two of the five seats at most, which the group could always bear. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theyDoAlsoIfItIsTheHeirsOwnZoneThatDies(long seed) {
    SimulatedCluster cluster = loseANode(seed, ofSeconds(20));
    awaitRepair(cluster);
    List.of(2, 5).forEach(node -> cluster.machine(node).retire());
    cluster.simulation().runFor(ofSeconds(10));
    countAll(cluster, 1);

    cluster.simulation().runUntil(ofMinutes(2), () -> view(cluster).members().size() == 6);
    countAll(cluster, 2);
  }

  /** N460. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theyDoAlsoIfAnotherZoneDiesSecondsAfterTheCopyHasBegun(long seed) {
    SimulatedCluster cluster = loseANode(seed, ofSeconds(20));
    copyForEver(cluster);
    awaitRepair(cluster);
    cluster.simulation().runFor(ofSeconds(5));
    List.of(0, 3, 6).forEach(node -> cluster.machine(node).retire());
    cluster.simulation().runFor(ofSeconds(10));

    countAll(cluster, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400, 1_000, 2_500})
  void aZoneThatIsLostEarlierInTheRepairLeavesNoGroupStuckUnlessItAwaitsItsHeir(int millis) {
    SimulatedCluster cluster = loseANode(millis, ofSeconds(20));
    Simulation simulation = cluster.simulation();
    copyForEver(cluster);
    awaitRepair(cluster);
    simulation.runFor(Duration.ofMillis(millis));
    var cut =
        simulation.network().isolate(cluster.machine(0), cluster.machine(3), cluster.machine(6));
    simulation.runFor(ofSeconds(10));

    if (view(cluster).groups().stream().anyMatch(Group::awaitsHeir)) {
      cut.heal();
      simulation.runFor(ofSeconds(30));
    }

    countAll(cluster, 1);
    assertThat(view(cluster).logs().lostIn()).isEmpty();
  }

  /** The three that are silent may have a commit or a lease among themselves. */
  @Test
  void aGroupThatLosesThreeSeatsBeforeTheFirstIsReplacedWaitsForThem() {
    SimulatedCluster cluster = loseANode(1, ofSeconds(20));
    Simulation simulation = cluster.simulation();
    awaitRepair(cluster);
    var cut =
        simulation.network().isolate(cluster.machine(0), cluster.machine(3), cluster.machine(6));
    simulation.runFor(ofMinutes(2));

    assertThat(view(cluster).groups()).anyMatch(Group::awaitsHeir);
    assertThat(view(cluster).logs().lostIn()).isEmpty();
    cut.heal();
    simulation.runUntil(
        ofMinutes(2), () -> view(cluster).groups().stream().noneMatch(Group::awaitsHeir));
    simulation.runFor(ofSeconds(20));
    countAll(cluster, 1);
  }

  @Test
  @KnownBug("N460")
  void theGroupsGoOnIfAnotherZoneDiesAsTheRepairBegins() {
    SimulatedCluster cluster = loseANode(1, ofSeconds(20));
    awaitRepair(cluster);
    List.of(0, 3, 6).forEach(node -> cluster.machine(node).retire());
    cluster.simulation().runFor(ofMinutes(2));

    countAll(cluster, 1);
  }

  @Test
  void aNodeThatIsHeardAgainAfterItsSeatsWereReplacedStaysAMemberAndGetsItsHomesBack() {
    SimulatedCluster cluster = start(1, ofMinutes(1));
    Simulation simulation = cluster.simulation();
    View before = view(cluster);
    var cut = simulation.network().isolate(cluster.machine(8));
    simulation.runFor(ofSeconds(58));
    assertThat(view(cluster).groups()).noneMatch(group -> group.seats().contains("n8"));

    cut.heal();
    simulation.runFor(ofSeconds(40));

    assertThat(view(cluster).members()).isEqualTo(before.members());
    assertThat(view(cluster).groups().stream().map(group -> Set.copyOf(group.homes())))
        .isEqualTo(before.groups().stream().map(group -> Set.copyOf(group.homes())).toList());
    countAll(cluster, 1);
  }

  /** The leaver and the two spares answer, but only the homes have the last save. */
  @Test
  void aLeaverThatIsBackDoesNotCountTowardsAMerge() {
    SimulatedCluster cluster = start(1, ofMinutes(1));
    Simulation simulation = cluster.simulation();
    copyForEver(cluster);
    var cut = simulation.network().isolate(cluster.machine(8));
    simulation.runFor(ofSeconds(55));
    cut.heal();
    simulation.runFor(ofSeconds(10));
    String id = idOfAVacancy(cluster);
    Group group = view(cluster).group(view(cluster).shardOf("counter/" + id));
    List<Machine> homes = group.homes().stream().map(simulation::machine).toList();
    Kept<Integer> counter = cluster.node(8).kept("counter", id);
    counter.send(7);
    simulation.runFor(ofSeconds(1));
    cluster.await(counter.stop());

    cut = simulation.network().isolate(homes.get(1), homes.get(2));
    simulation.runFor(ofSeconds(10));
    homes.getFirst().kill();
    LogDisk.of(homes.getFirst()).become(Condition.DAMAGED);
    homes.getFirst().start();
    simulation.runFor(ofSeconds(15));
    found.clear();
    var _ = counter.sendTracked(7);
    simulation.runFor(ofSeconds(5));
    cut.heal();
    simulation.runFor(ofSeconds(20));
    var _ = counter.sendTracked(7);
    simulation.runFor(ofSeconds(5));

    assertThat(found).isNotEmpty().containsOnly(7);
  }

  private static String idOfAVacancy(SimulatedCluster cluster) {
    View view = view(cluster);
    return IntStream.range(0, 1_000)
        .mapToObj(number -> "v" + number)
        .filter(id -> view.group(view.shardOf("counter/" + id)).vacancy().isPresent())
        .findFirst()
        .orElseThrow();
  }

  /**
   * D1300. After a power cut it may be back on an old disk, and the other two copies of a commit
   * are away.
   */
  @Test
  void aRestartBesideALostZoneWaitsUntilAnOperatorGivesThatUp() {
    SimulatedCluster cluster = start(1, ofMinutes(1));
    LogService restarted = restartBesideALostZone(cluster, ofSeconds(20), Machine::crash);
    cluster.simulation().runFor(ofMinutes(2));
    assertThat(restarted.status().awaited()).containsExactly("n0", "n3", "n6");

    Membership membership = cluster.machine(1).node().part(Membership.class);
    restarted.status().awaited().forEach(membership::declareDown);
    cluster.simulation().runFor(ofSeconds(30));

    countAll(cluster, 1);
    assertThat(view(cluster).logs().lostIn()).isEmpty();
  }

  /** D1300. */
  @Test
  void aNodeThatRestartsOnItsOwnDiskIsNoFurtherLoss() {
    SimulatedCluster cluster = start(1, ofMinutes(1));
    LogService restarted = restartBesideALostZone(cluster, ofSeconds(20), Machine::kill);
    cluster.simulation().runFor(ofMinutes(2));

    assertThat(restarted.status().awaited()).isEmpty();
    countAll(cluster, 1);
  }

  @Test
  @KnownBug("D1300")
  void norIsOneWhoseMachineHasLostItsPower() {
    SimulatedCluster cluster = start(1, ofMinutes(1));
    LogService restarted = restartBesideALostZone(cluster, ofSeconds(20), Machine::crash);
    cluster.simulation().runFor(ofMinutes(2));

    assertThat(restarted.status().awaited()).isEmpty();
  }

  /** D1300. */
  @Test
  void itNeedsNoOperatorOnceEachGroupHasReplacedOneSeat() {
    SimulatedCluster cluster = start(1, ofMinutes(1));
    copyForEver(cluster);
    restartBesideALostZone(cluster, ofSeconds(55), Machine::crash);
    cluster.simulation().runFor(ofSeconds(15));

    countAll(cluster, 1);
  }

  private static LogService restartBesideALostZone(
      SimulatedCluster cluster, Duration after, Consumer<Machine> stop) {
    List.of(0, 3, 6).forEach(node -> cluster.machine(node).retire());
    cluster.simulation().runFor(after);
    stop.accept(cluster.machine(4));
    cluster.machine(4).start();
    return cluster.machine(4).node().part(LogService.class);
  }

  private SimulatedCluster loseANode(long seed, Duration repairAfter) {
    SimulatedCluster cluster = start(seed, repairAfter);
    cluster.machine(8).retire();
    return cluster;
  }

  private SimulatedCluster start(long seed, Duration repairAfter) {
    var simulation = new Simulation(seed);
    var cluster = new SimulatedCluster(simulation, repairAfter, node -> declare(simulation, node));
    simulation.start(cluster, 9);
    cluster.awaitReady();
    countAll(cluster, 0);
    return cluster;
  }

  /** The heirs in the zone of the lost node settle no later view, except for their leases. */
  private void copyForEver(SimulatedCluster cluster) {
    heirsHaveSettled = view(cluster).number();
    for (int heir : List.of(2, 5)) {
      LogService logs = cluster.machine(heir).node().part(LogService.class);
      cluster.node(heir).settlesWith(() -> Math.min(logs.settledView(), heirsHaveSettled));
    }
  }

  private static void awaitRepair(SimulatedCluster cluster) {
    cluster
        .simulation()
        .runUntil(
            ofMinutes(1),
            () -> view(cluster).groups().stream().anyMatch(it -> it.places().size() == 6));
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
