package dev.troupe.names.simulation.tokens;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.protocol.NamesProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One group gains and loses seats as fast as the rules allow, and each node hears of each view
 * after a delay of its own. Real membership seldom changes a group and is quick with its news, so
 * under it two holders hardly ever meet majorities that do not overlap. Tokens are drawn seldom,
 * and just after a change, since every draw spreads the highest token and so repairs the damage.
 */
public final class TokenScenario implements Scenario {
  private static final int FEWEST_SEATS = 3;

  private final Simulation simulation;
  private final Claimants claimants;
  private final int mostSeats;
  private final int latestMillis;
  private View view = new View(0, Map.of(), Set.of(), List.of());
  private long healedAt = Long.MAX_VALUE;

  /** A scenario for one simulation. */
  public TokenScenario(Simulation simulation) {
    this.simulation = simulation;
    claimants = new Claimants(simulation);
    mostSeats = simulation.pick(List.of(4, 4, 6));
    latestMillis = simulation.pick(List.of(500, 2_000));
  }

  @Override
  public void boot(SimulatedNode node) {
    claimants.install(node);
  }

  @Override
  public void startLoad() {
    long nodes = simulation.machines().size();
    simulation.every(Duration.ofMillis(200), this::changeView);
    simulation.every(Duration.ofSeconds(40).dividedBy(nodes * nodes), this::cutALink);
  }

  @Override
  public Set<Fault> faults() {
    return EnumSet.of(Fault.DELAY, Fault.CLOCK_DRIFT, Fault.QUICK_RESTART);
  }

  @Override
  public void onHealed() {
    healedAt = simulation.now();
    simulation.every(Duration.ofMillis(200), claimants::claimAnywhere);
  }

  @Override
  public void checkProgress() {
    claimants.checkDrawnSince(healedAt);
  }

  private void changeView() {
    Map<String, Member> members = new HashMap<>(view.members());
    simulation.nodes().forEach(node -> members.put(node.id().name(), node.member()));
    long number = view.number() + 1;
    Group group = view.groups().isEmpty() ? firstGroup() : view.group(0);
    if (hasSettled(group)) {
      group = new Group(step(group.seats()), number);
    }
    if (members.equals(view.members()) && group.since() != number) {
      return;
    }
    view = new View(number, members, Set.of(), List.of(group));
    simulation.count("views");
    simulation.nodes().forEach(node -> deliver(view, node));
    simulation.after(upTo(latestMillis / 4), claimants::claimAnywhere);
  }

  private Group firstGroup() {
    return new Group(
        simulation.machines().stream().limit(FEWEST_SEATS).map(Machine::name).toList(), 1);
  }

  private boolean hasSettled(Group group) {
    return group.seats().stream()
            .map(simulation::machine)
            .filter(Machine::isRunning)
            .map(machine -> machine.node().part(NamesProtocol.class).replica.settledView())
            .filter(settled -> settled >= group.since())
            .count()
        >= group.majority();
  }

  private List<String> step(List<String> seats) {
    var next = new ArrayList<>(seats);
    List<String> others =
        view.members().keySet().stream().filter(it -> !seats.contains(it)).toList();
    boolean mayGrow = seats.size() < mostSeats && !others.isEmpty();
    if (mayGrow && (seats.size() <= FEWEST_SEATS || simulation.random().nextBoolean())) {
      next.add(simulation.pick(others));
    } else if (seats.size() > FEWEST_SEATS) {
      next.remove(simulation.pick(seats));
    }
    return next;
  }

  private void deliver(View news, SimulatedNode node) {
    Duration delay = simulation.random().nextBoolean() ? Duration.ZERO : upTo(latestMillis);
    simulation.after(delay, () -> node.execute(() -> node.publish(news)));
  }

  private void cutALink() {
    if (simulation.now() < healedAt && simulation.machines().size() > 1) {
      List<Machine> ends = simulation.shuffled(simulation.machines());
      var cut = simulation.network().cut(List.of(ends.subList(0, 1), ends.subList(1, 2)));
      simulation.after(upTo(12_000), cut::heal);
    }
  }

  private Duration upTo(int millis) {
    return Duration.ofMillis(simulation.random().nextInt(millis));
  }
}
