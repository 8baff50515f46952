package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.MembershipSettings;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Versions;
import dev.troupe.cluster.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes of several releases agree on the version that they speak. */
class UpgradeStoriesTest {
  private static final Versions OLD = new Versions(20, 20);
  private static final Versions NEW = new Versions(20, 21);

  private final Simulation simulation = new Simulation(1);
  private final Map<String, Versions> releases = new HashMap<>();
  private final List<String> stops = new ArrayList<>();

  @BeforeEach
  void found() {
    simulation.start(new Releases(), 5);
    simulation.runFor(ofSeconds(20));
  }

  @Test
  void theVersionRisesOnlyOnceAllRunTheNewReleaseAndAreToldTo() {
    simulation.machines().subList(0, 4).forEach(it -> restart(it, NEW));
    finalizeOnAll();
    assertThat(spoken()).containsOnly(20);

    restart(simulation.machines().getFirst(), OLD);
    restart(simulation.machines().getFirst(), NEW);
    restart(simulation.machines().getLast(), NEW);
    assertThat(spoken()).containsOnly(20);

    finalizeOnAll();
    assertThat(spoken()).hasSize(5).containsOnly(21);
  }

  @Test
  void anOrderThatAMemberHasMissedDoesNotTakeEffectWhenThatIsRemoved() {
    simulation.machines().forEach(it -> restart(it, NEW));
    simulation.machines().getLast().retire();

    finalizeOnAll();
    simulation.runFor(ofSeconds(120));

    assertThat(view().members()).hasSize(4);
    assertThat(spoken()).containsOnly(20);
  }

  @Test
  void aNodeThatGoesBackAfterThatIsNotAdmittedAndSaysWhy() {
    simulation.machines().forEach(it -> restart(it, NEW));
    finalizeOnAll();
    Machine late = simulation.machines().getLast();

    restart(late, OLD);

    assertThat(view().holds(late.node().id())).isFalse();
    assertThat(stops).singleElement().asString().contains("speaks version 21");
  }

  @Test
  void aRestartOfAllKeepsTheVersionUnlessNoNodeSpeaksItAnyMore() {
    restartAll(NEW);
    assertThat(spoken()).hasSize(5).containsOnly(20);

    restartAll(new Versions(23, 24));
    assertThat(spoken()).hasSize(5).containsOnly(23);
    assertThat(stops).isEmpty();
  }

  private void restart(Machine machine, Versions release) {
    machine.kill();
    releases.put(machine.name(), release);
    machine.start();
    simulation.runFor(ofSeconds(20));
  }

  private void restartAll(Versions release) {
    simulation.machines().forEach(Machine::kill);
    simulation.machines().forEach(it -> releases.put(it.name(), release));
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(30));
  }

  private void finalizeOnAll() {
    simulation.nodes().forEach(it -> it.part(Membership.class).finalizeUpgrade());
    simulation.runFor(ofSeconds(5));
  }

  private List<Integer> spoken() {
    return simulation.nodes().stream().map(it -> it.view().orElseThrow().version()).toList();
  }

  private View view() {
    return simulation.nodes().getFirst().view().orElseThrow();
  }

  /** Its streams take every node, so that membership's own check is what refuses one. */
  private final class Releases implements Scenario {
    @Override
    public void boot(SimulatedNode node) {
      var settings =
          MembershipSettings.of(
                  simulation.machines().stream().limit(3).map(Machine::address).toList())
              .withShards(8)
              .withVersions(releases.getOrDefault(node.machine().name(), OLD));
      node.install(
              Membership.NAME,
              MembershipMessage.class,
              host ->
                  new Membership(
                      host,
                      node.disk(),
                      node.platform(),
                      settings,
                      node::publish,
                      () -> Long.MAX_VALUE,
                      stops::add))
          .init(5);
    }

    @Override
    public void checkProgress() {}
  }
}
