package dev.troupe.names.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An old holder's signatures stay at some replicas while their group changes. Nodes 0 to 3 are
 * replicas, and the others hold the name in turn.
 */
class SignatureStoriesTest implements Scenario {
  private static final int FIRST = 4;
  private static final int SECOND = 5;
  private static final int THIRD = 6;

  private final Simulation simulation = new Simulation(1);
  private final HoldHistory history = new HoldHistory(simulation, _ -> {});
  private long views;

  @Override
  public void boot(SimulatedNode node) {
    NamesLoad.install(simulation, node, node, new ScriptedLedger());
    if (node.machine().index() >= FIRST) {
      node.part(NamesService.class)
          .keepAlive("room", history.factoryFor(node), _ -> (_, _) -> {}, KeepAliveOptions.DEFAULT);
    }
  }

  @Override
  public void checkSafety() {}

  @Override
  public void checkProgress() {}

  @BeforeEach
  void letTheFirstHoldTheNameAndBeLost() {
    simulation.start(this, 7);
    publish(0, "n0", "n1", "n2");
    win(FIRST);
    lose(FIRST);
  }

  @Test
  void theyStillTellAfterTwoChangesOfTheGroup() {
    publish(0, "n0", "n1", "n2", "n3");
    publish(0, "n1", "n2", "n3");

    assertThat(win(SECOND).previous).isEqualTo(idOf(FIRST));
  }

  @Test
  void theyTellNothingOnceTheGroupCouldHaveGoneAwayAndComeBack() {
    simulation.network().cut(List.of(machines(SECOND), machines(0, 1)));
    publish(1, "n0", "n1", "n2", "n3");
    publish(1, "n1", "n2", "n3");
    win(SECOND);
    lose(SECOND);
    publish(1, "n0", "n1", "n2", "n3");
    publish(0, "n0", "n1", "n2");

    assertThat(win(THIRD).previous).isNull();
  }

  @Test
  void theyTellNothingIfTheyAreAMinority() {
    simulation.network().cut(List.of(machines(SECOND), machines(0)));
    win(SECOND);
    lose(SECOND);
    simulation.network().cut(List.of(machines(THIRD), machines(2)));
    simulation.runFor(ofSeconds(4));

    assertThat(win(THIRD).previous).isNull();
  }

  private HoldHistory.Entry win(int index) {
    var found =
        simulation.machine(index).node().part(NamesService.class).locate("room", "a", idOf(index));
    simulation.runUntil(ofSeconds(20), found::isDone);
    assertThat(found.join()).contains(idOf(index));
    simulation.runFor(ofSeconds(1));
    return history.latest().iterator().next();
  }

  private void lose(int index) {
    simulation.network().isolate(simulation.machine(index));
    simulation.runFor(ofSeconds(4));
  }

  /** The nodes before {@code firstToSee} miss the view. It has settled on return. */
  private void publish(int firstToSee, String... seats) {
    Map<String, Member> members = new HashMap<>();
    simulation.nodes().forEach(node -> members.put(node.id().name(), node.member()));
    views++;
    var view = new View(views, members, Set.of(), List.of(new Group(List.of(seats), views)));
    simulation.nodes().stream()
        .filter(node -> node.machine().index() >= firstToSee)
        .forEach(node -> node.execute(() -> node.publish(view)));
    simulation.runFor(ofSeconds(4));
  }

  private NodeId idOf(int index) {
    return simulation.machine(index).node().id();
  }

  private List<Machine> machines(int... indexes) {
    return IntStream.of(indexes).mapToObj(simulation::machine).toList();
  }
}
