package dev.troupe.cluster.placement;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What is known about the members of a view, by name.
 *
 * @param settled for each member that is heard from, the newest view that its protocols have
 *     finished acting on
 * @param lost members that have been silent for so long that their seats should move
 * @param declared members that an operator says are gone for good, so no group waits for them
 * @param lastSettled the same as {@code settled}, with the last word of those who are silent now
 * @param leasesSettled the same for their leases alone
 * @param sick members that say that their machines are slow or their disks fail
 */
public record Conditions(
    Map<String, Long> settled,
    Set<String> lost,
    Set<String> declared,
    Map<String, Long> lastSettled,
    Map<String, Long> leasesSettled,
    Set<String> sick) {
  /** Makes the collections immutable. */
  public Conditions {
    settled = Map.copyOf(settled);
    lost = Set.copyOf(lost);
    declared = Set.copyOf(declared);
    lastSettled = Map.copyOf(lastSettled);
    leasesSettled = Map.copyOf(leasesSettled);
    sick = Set.copyOf(sick);
  }

  /** Nothing is known of silent members, and none is sick. */
  public Conditions(Map<String, Long> settled, Set<String> lost, Set<String> declared) {
    this(settled, lost, declared, settled, settled, Set.of());
  }

  /** As if the last reports of silent members had only just arrived, unless those are gone. */
  Conditions asLastHeard() {
    Map<String, Long> heard = new HashMap<>(lastSettled);
    heard.keySet().removeIf(this::isGone);
    return new Conditions(heard, lost, declared);
  }

  /** As if nothing but leases had to settle. A member's word on those holds though it has died. */
  Conditions ofLeases() {
    return new Conditions(leasesSettled, lost, declared);
  }

  /** Every member has settled the view, except those that are lost. */
  public static Conditions allSettled(View view, Set<String> lost) {
    Map<String, Long> settled = new HashMap<>();
    view.members().keySet().forEach(name -> settled.put(name, view.number()));
    settled.keySet().removeAll(lost);
    return new Conditions(settled, lost, Set.of());
  }

  /** Whether the member is heard from. */
  public boolean isLive(String name) {
    return settled.containsKey(name);
  }

  /** Whether the member has finished acting on that view. */
  public boolean hasSettled(String name, long view) {
    return settled.getOrDefault(name, -1L) >= view;
  }

  /**
   * Whether most seats of a group of {@code view} have finished acting on the view of that number,
   * or are declared. An unconfirmed member cannot speak for the node that it has replaced.
   */
  public boolean majorityHasSettled(View view, Group group, long number) {
    int count = 0;
    for (String seat : group.seats()) {
      if (declared.contains(seat)
          || (hasSettled(seat, number) && !view.unconfirmed().containsKey(seat))) {
        count++;
      }
    }
    return count >= group.majority();
  }

  /** Whether the member is no longer expected back. */
  public boolean isGone(String name) {
    return lost.contains(name) || declared.contains(name);
  }

  /** Whether the member is neither leaving nor gone. */
  public boolean isStaying(View view, String name) {
    return !isGone(name) && !view.leaving().contains(name);
  }

  /**
   * How many nodes should share a duty, be it a group's seats or the vote: 5, or 3 in a cluster of
   * 3 or 4. Only an operator's word takes it below 3: a node that is silent or leaving may hold the
   * third copy.
   */
  public int teamSize(View view) {
    int staying = 0;
    int undeclared = 0;
    for (String name : view.members().keySet()) {
      staying += isStaying(view, name) ? 1 : 0;
      undeclared += declared.contains(name) ? 0 : 1;
    }
    return staying >= Group.SEATS ? Group.SEATS : Math.min(3, undeclared);
  }

  /** How many seats a group should have. Where a commit needs three, a fourth lets one fail. */
  int groupSize(View view) {
    long staying = view.members().keySet().stream().filter(name -> isStaying(view, name)).count();
    return view.logs().needThreeDisks()
        ? Math.clamp(staying, Group.HOMES, Group.SEATS)
        : teamSize(view);
  }
}
