package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.HoldHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** D8: a node whose mark as leaving is taken back hosts again, unless it was told to drain. */
class CalledOffLeaveTest {
  private static final String KIND = "room";
  private static final int LEAVER = 3;

  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final HoldHistory history = new HoldHistory(simulation, _ -> {});
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);

  /** It goes deaf as it asks, so it gives up, and learns only later that the leader had agreed. */
  @Test
  void aNodeThatWasRefusedJustAsTheLeaderMarkedItGoesOnHosting() {
    begin();
    List<Machine> others = simulation.machines().subList(0, LEAVER);
    var deafness = simulation.network().cutOneWay(others, List.of(cluster.machine(LEAVER)));
    CompletableFuture<Void> request = leaver().prepareToLeave();
    simulation.runUntil(ofSeconds(30), request::isDone);
    assertThat(request).isCompletedExceptionally();
    deafness.heal();
    simulation.runFor(ofSeconds(30));

    assertThat(hostOfARoomThatIsStartedOnTheLeaver()).isEqualTo(LEAVER);
  }

  @Test
  void aNodeThatCallsItsLeaveOffHostsAgain() {
    begin();
    cluster.await(leaver().prepareToLeave());
    leaver().stay();
    simulation.runFor(ofSeconds(30));

    assertThat(hostOfARoomThatIsStartedOnTheLeaver()).isEqualTo(LEAVER);
  }

  @Test
  void oneThatWasToldToDrainDoesNot() {
    begin();
    cluster.await(leaver().prepareToLeave());
    cluster.await(cluster.node(LEAVER).drain());
    leaver().stay();
    simulation.runFor(ofSeconds(30));

    assertThat(hostOfARoomThatIsStartedOnTheLeaver()).isNotEqualTo(LEAVER);
  }

  private void begin() {
    simulation.start(cluster, 4);
    cluster.awaitReady();
    for (int room = 0; room < 20; room++) {
      cluster.await(cluster.node(0).kept(KIND, "r" + room).start(Placement.on("n" + LEAVER)));
    }
  }

  private int hostOfARoomThatIsStartedOnTheLeaver() {
    cluster.await(cluster.node(0).kept(KIND, "late").start(Placement.on("n" + LEAVER)));
    return history.latest().stream()
        .filter(hold -> hold.ownership.id().equals("late"))
        .findAny()
        .orElseThrow()
        .node
        .machine()
        .index();
  }

  private Membership leaver() {
    return cluster.machine(LEAVER).node().part(Membership.class);
  }

  private void declare(WholeNode node) {
    node.resources()
        .keepAlive(
            KIND,
            history.factoryFor(node.simulated()),
            _ -> (_, _) -> {},
            KeepAliveOptions.DEFAULT);
  }
}
