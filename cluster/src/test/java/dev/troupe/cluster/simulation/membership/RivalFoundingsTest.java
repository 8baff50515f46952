package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.MembershipSettings;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RivalFoundingsTest {
  private static final String FILE = "membership";

  /** Each of the two holds the other's proposal, in which the other is the first voter. */
  @Test
  void twoFoundersWhoseProposalsCrossedDoNotWaitForEachOther() throws IOException {
    var simulation = new Simulation(1);
    var scenario = new MembershipScenario(simulation);
    startWithCrossedProposals(simulation, scenario);

    simulation.runUntilPasses(ofSeconds(15), scenario::checkProgress);
  }

  /** With some seeds, each founder calls for a restart before it hears the other's call. */
  @Test
  void restartsThatCrossAsWellDoNotBindTheNodesToTwoClusters() throws IOException {
    for (int seed = 1; seed <= 40; seed++) {
      var simulation = new Simulation(seed);
      var scenario = new MembershipScenario(simulation);
      startWithCrossedProposals(simulation, scenario);

      var slowness = simulation.network().delay(simulation.machine(0), ofMillis(300));
      simulation.runFor(ofSeconds(15));
      slowness.heal();

      simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    }
  }

  private static void startWithCrossedProposals(Simulation simulation, Scenario scenario)
      throws IOException {
    simulation.start(scenario, 3);
    simulation.machine(0).node().disk().write(FILE, proposalOf(1));
    simulation.machine(1).node().disk().write(FILE, proposalOf(0));
    simulation.machine(2).node().disk().write(FILE, proposalOf(0));
  }

  /** The first view, as it reaches the disks when that machine founds a cluster of three. */
  private static byte[] proposalOf(int founder) throws IOException {
    var simulation = new Simulation(founder);
    simulation.start(new Unfounded(simulation), 3);
    SimulatedNode node = simulation.machine(founder).node();
    node.part(Membership.class).init(3);
    simulation.runUntil(ofSeconds(5), () -> node.view().isPresent());
    return node.disk().read(FILE).orElseThrow();
  }

  private record Unfounded(Simulation simulation) implements Scenario {
    @Override
    public void boot(SimulatedNode node) {
      var settings =
          MembershipSettings.of(simulation.machines().stream().map(Machine::address).toList());
      node.install(
          Membership.NAME,
          MembershipMessage.class,
          host ->
              new Membership(
                  host, node.disk(), node.platform(), settings, node::publish, () -> 0, _ -> {}));
    }

    @Override
    public void checkProgress() {}
  }
}
