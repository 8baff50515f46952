package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipStatus;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario.Setup;
import dev.troupe.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** C5: a stray second node under the leader's name is turned away, and harms nobody. */
class TwinOfTheLeaderTest {
  private final Simulation simulation = new Simulation(1);
  private final MembershipScenario scenario =
      new MembershipScenario(simulation, new Setup(8, ofSeconds(60), ofSeconds(3), true));

  @BeforeEach
  void form() {
    simulation.start(scenario, 5);
    simulation.runUntilPasses(ofSeconds(5), scenario::checkProgress);
    simulation.runFor(ofSeconds(4));
  }

  /** The control. */
  @Test
  void aRestartedNodeIsAdmittedThoughTheTwinOfAFollowerReachesItFirst() {
    assertThat(leader().index()).isZero();
    restartBesideTwinOf(simulation.machine(3));
  }

  @Test
  @KnownBug("C5")
  void aRestartedNodeIsAdmittedThoughTheTwinOfTheLeaderReachesItFirst() {
    restartBesideTwinOf(leader());
  }

  private void restartBesideTwinOf(Machine original) {
    SimulatedNode member = original.node();
    Machine twin = simulation.replace(original);
    twin.changeAddress();
    twin.start();
    simulation.runFor(ofSeconds(10));
    assertThat(twin.node().view()).isEmpty();

    Machine seed = simulation.machine(1);
    seed.kill();
    // The twin's dial comes first.
    Damage hiccup = simulation.network().cut(List.of(List.of(seed), List.of(original)));
    seed.start();
    simulation.runFor(ofMillis(700));
    hiccup.heal();
    simulation.runFor(ofSeconds(120));

    assertThat(member.isRunning()).as("the first node of that name runs").isTrue();
    assertThat(seed.node().view()).as("%s", status(seed)).isPresent();
  }

  private Machine leader() {
    return simulation.machine(status(simulation.machine(0)).leader().orElseThrow().name());
  }

  private static MembershipStatus status(Machine machine) {
    return machine.node().part(Membership.class).status();
  }
}
