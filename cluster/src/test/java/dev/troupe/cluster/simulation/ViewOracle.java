package dev.troupe.cluster.simulation;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Stands in for membership, so that another protocol can be tried alone. It knows everything at
 * once, and each node hears of a view late or skips it, even across a cut.
 */
public final class ViewOracle {
  private final Simulation simulation;
  private final int shards;
  private final Map<String, Member> members = new TreeMap<>();
  private final List<Group> groups = new ArrayList<>();
  private long number;

  /** The machines that exist at the first {@link #admit} get the seats of so many shards. */
  public ViewOracle(Simulation simulation, int shards) {
    this.simulation = simulation;
    this.shards = shards;
  }

  /** Puts a booting node into the view. */
  public void admit(SimulatedNode node) {
    while (groups.size() < shards) {
      groups.add(firstGroup(groups.size()));
    }
    members.put(node.id().name(), node.member());
    announce();
  }

  /** The newest view. */
  public View view() {
    return new View(number, members, Set.of(), groups);
  }

  private Group firstGroup(int shard) {
    List<Machine> machines = simulation.machines();
    int size = machines.size() >= 5 ? 5 : Math.min(3, machines.size());
    return new Group(
        IntStream.range(shard, shard + size)
            .mapToObj(seat -> machines.get(seat % machines.size()).name())
            .toList(),
        1);
  }

  private void announce() {
    number++;
    View view = view();
    for (SimulatedNode node : simulation.nodes()) {
      if (node.member().equals(members.get(node.id().name()))) {
        simulation.timeline.after(
            simulation.between(Duration.ofMillis(1), Duration.ofMillis(500)),
            () -> node.execute(() -> node.publish(view)));
      }
    }
  }
}
