package dev.troupe.log.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Violation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Works out whether commits are owed three disks, without the view's word on that. They are from
 * when every group has five seats, until a node has seen its own drain through and fewer than five
 * are left, or an operator has given up all but two.
 */
final class ScalingJudge {
  private final List<SimulatedNode> undrained = new ArrayList<>();
  private Set<String> members = Set.of();
  private long followed;
  private boolean owesThree;

  void onBoot(SimulatedNode node) {
    undrained.add(node);
  }

  /** It first follows the views that nodes have had last, such as one just before a power cut. */
  boolean owesThreeDisks(View newest) {
    undrained.stream()
        .flatMap(node -> node.view().stream())
        .filter(view -> view.number() > followed && view.number() < newest.number())
        .sorted(Comparator.comparingLong(View::number))
        .toList()
        .forEach(this::follow);
    follow(newest);
    return owesThree;
  }

  /** Views may be skipped, so nodes that have joined since the last call do not count as left. */
  private void follow(View newest) {
    long left = members.stream().filter(newest.members()::containsKey).count();
    boolean hasDrained = undrained.removeIf(node -> isDrained(node, newest));
    if (left - newest.declared().size() < Group.HOMES || (hasDrained && left < Group.SEATS)) {
      owesThree = false;
    } else if (left - newest.leaving().size() >= Group.SEATS) {
      owesThree |= newest.groups().stream().allMatch(it -> it.places().size() >= Group.SEATS);
    }
    members = newest.members().keySet();
    followed = newest.number();
  }

  void check(View newest) {
    Violation.check(
        !owesThreeDisks(newest) || newest.logs().needThreeDisks(),
        "two disks will do in view %d, though nobody has scaled the cluster down",
        newest.number());
  }

  private static boolean isDrained(SimulatedNode node, View newest) {
    String name = node.id().name();
    return !newest.holds(node.id())
        && node.view().orElse(null) instanceof View last
        && last.number() < newest.number()
        && last.leaving().contains(name)
        && last.groups().stream().noneMatch(group -> group.places().contains(name));
  }
}
