package dev.troupe.cluster.simulation.membership;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Every view that any node has used. Throws as soon as they stop forming one lawful history. */
public final class ViewHistory {
  private final TreeMap<Long, View> views = new TreeMap<>();
  private final Map<Integer, TreeMap<Long, Group>> groups = new HashMap<>();
  private final Map<NodeId, Long> lastUsed = new HashMap<>();
  private final Map<String, Long> settled = new HashMap<>();
  private final Set<NodeId> ended = new HashSet<>();
  private final Set<String> declared = new HashSet<>();

  /** A node has begun to use a view. */
  public void used(NodeId node, View view) {
    long number = view.number();
    check(view.holds(node), "%s uses view %d, which does not hold it", node, number);
    Long before = lastUsed.put(node, number);
    check(before == null || before < number, "%s went from view %d to %d", node, before, number);
    View same = views.get(number);
    if (same != null) {
      check(same.equals(view), "two views have one number:%n%s%n%s", same, view);
      return;
    }
    for (int shard = 0; shard < view.groups().size(); shard++) {
      checkGroup(view, shard);
    }
    newest().filter(last -> last.number() < number).ifPresent(last -> checkMembers(last, view));
    views.put(number, view);
  }

  /** A node's protocols have finished acting on a view. */
  public void settled(String name, long view) {
    settled.merge(name, view, Math::max);
  }

  /** An operator has declared a node gone. */
  public void declared(String name) {
    declared.add(name);
  }

  /** The history may go on from an earlier view, as after the loss of most voters' disks. */
  public void forgetViews() {
    views.clear();
    groups.clear();
    ended.clear();
  }

  /** The view with the highest number. */
  public Optional<View> newest() {
    return Optional.ofNullable(views.lastEntry()).map(Map.Entry::getValue);
  }

  private void checkMembers(View last, View view) {
    for (Member member : view.members().values()) {
      check(!ended.contains(member.id()), "%s is back in view %d", member.id(), view.number());
    }
    for (Member member : last.members().values()) {
      if (!view.holds(member.id()) && lastUsed.containsKey(member.id())) {
        ended.add(member.id());
      }
    }
  }

  /** A group moves on only after nodes have used it, so its every step is seen here, in order. */
  private void checkGroup(View view, int shard) {
    Group group = view.group(shard);
    check(
        view.members().keySet().containsAll(group.places())
            && group.places().containsAll(group.seats())
            && Set.copyOf(group.places()).size() == group.places().size()
            && Set.copyOf(group.seats()).size() == group.seats().size(),
        "the seats of shard %d are not distinct members in %s",
        shard,
        view);
    TreeMap<Long, Group> steps = groups.computeIfAbsent(shard, _ -> new TreeMap<>());
    if (!steps.isEmpty() && !steps.containsKey(group.since())) {
      check(
          group.since() > views.lastKey(),
          "the history forks: view %d has a step from view %d that view %d lacks",
          view.number(),
          group.since(),
          views.lastKey());
      checkStep(shard, steps.lastEntry().getValue(), group);
    }
    steps.putIfAbsent(group.since(), group);
    check(
        group.equals(steps.headMap(view.number(), true).lastEntry().getValue()),
        "the history forks: view %d has %s for shard %d, whose steps were %s",
        view.number(),
        group,
        shard,
        steps.values());
  }

  private void checkStep(int shard, Group from, Group to) {
    check(
        added(from.seats(), to.seats()) + added(to.seats(), from.seats()) <= 1
            && added(from.places(), to.places()) + added(to.places(), from.places()) <= 1
            && added(from.homes(), to.homes()) <= 1,
        "shard %d went from %s to %s in one step",
        shard,
        from,
        to);
    long ready =
        from.seats().stream()
            .filter(
                seat -> declared.contains(seat) || settled.getOrDefault(seat, 0L) >= from.since())
            .count();
    // Three such seats meet every majority of the six, of their predecessor and of their successor.
    long steady =
        from.seats().stream()
            .filter(seat -> settled.getOrDefault(seat, 0L) >= from.since())
            .filter(seat -> from.taken().get(from.places().indexOf(seat)) < from.since())
            .filter(to.seats()::contains)
            .count();
    check(
        ready >= from.majority()
            || (from.seats().size() == 6 && to.seats().size() <= 6 && steady == 3),
        "shard %d left %s before enough seats had settled it",
        shard,
        from);
  }

  private static long added(List<String> before, List<String> after) {
    return after.stream().filter(name -> !before.contains(name)).count();
  }
}
