package dev.troupe.names.simulation.tokens;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.protocol.NamesProtocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@link Claimants} fails the simulation if a token is not above all before it. */
class TokenStoriesTest implements Scenario {
  private static final int FIRST = 4;
  private static final int SECOND = 5;

  private final Simulation simulation = new Simulation(1);
  private final Claimants claimants = new Claimants(simulation);
  private long views;

  @Override
  public void boot(SimulatedNode node) {
    claimants.install(node);
  }

  @Override
  public void checkProgress() {}

  @Test
  void tokensRiseWhenASeatChangesHandsAndTheNewMajorityIsLateToHearOfIt() {
    simulation.start(this, 6);
    publish(nextView("n0", "n1", "n2"), 0, 1, 2, 3, FIRST, SECOND);
    simulation.network().cut(List.of(machines(FIRST), machines(2, 3)));
    simulation.network().cut(List.of(machines(SECOND), machines(0, 1)));
    drawOn(FIRST, 1);

    View grown = nextView("n0", "n1", "n2", "n3");
    publish(grown, 0, 1, 2, 3, SECOND);
    drawOn(FIRST, 3);
    publish(grown, FIRST);
    simulation.runUntil(ofSeconds(9), () -> IntStream.range(0, 4).allMatch(this::hasSettled));
    long first = claimants.highest();
    publish(nextView("n1", "n2", "n3"), 0, 1, FIRST, SECOND);
    drawOn(SECOND, 1);

    assertThat(claimants.highest()).isGreaterThan(first);
  }

  private void drawOn(int machine, int tokens) {
    long before = claimants.highest();
    simulation.runUntilPasses(
        ofSeconds(9),
        () -> {
          if (claimants.highest() == before) {
            claimants.claimOn(simulation.machine(machine).node(), tokens);
          }
          assertThat(claimants.highest()).isGreaterThan(before);
        });
    simulation.runFor(Duration.ofMillis(50));
  }

  private boolean hasSettled(int machine) {
    return simulation.machine(machine).node().part(NamesProtocol.class).replica.settledView()
        == views;
  }

  private View nextView(String... seats) {
    Map<String, Member> members = new HashMap<>();
    simulation.nodes().forEach(node -> members.put(node.id().name(), node.member()));
    views++;
    return new View(views, members, Set.of(), List.of(new Group(List.of(seats), views)));
  }

  private void publish(View view, int... to) {
    machines(to).forEach(machine -> machine.node().execute(() -> machine.node().publish(view)));
    simulation.runFor(Duration.ofMillis(10));
  }

  private List<Machine> machines(int... indexes) {
    return IntStream.of(indexes).mapToObj(simulation::machine).toList();
  }
}
