package dev.troupe.cluster.placement;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves seats towards groups that are complete, spread over zones and evenly shared.
 *
 * <p><b>Invariant:</b> in one step a group gains a seat or loses one, never both, and at most one
 * of its homes is new. It takes that step only once a majority of its seats, and every home that is
 * not gone, have settled the step before. Of six seats, three that are not new will do once the
 * others are gone. The heir of a {@link dev.troupe.cluster.view.Vacancy} gets its seat as soon as a
 * majority's leases have settled, since that step moves no data.
 *
 * <p><b>Invariant:</b> whichever nodes could keep a group going before a seat that is gone is
 * replaced, can do so at every step of that.
 *
 * <p><b>Invariant:</b> a seat is dropped only if it is no home and all the homes have settled, or
 * if it is declared. So three seats have all that the homes ever shared, less the disks that were
 * lost since, and a home that has compared its copy with every seat may answer.
 */
public final class ReplicaPlacement {
  private ReplicaPlacement() {}

  /** View number 1, already balanced. */
  public static View first(Collection<Member> members, int shards) {
    Map<String, Member> byName = new HashMap<>();
    members.forEach(member -> byName.put(member.name(), member));
    View view = new View(1, byName, Set.of(), Collections.nCopies(shards, new Group(List.of(), 1)));
    Conditions conditions = Conditions.allSettled(view, Set.of());
    while (true) {
      List<Group> groups = new PlacementRound(view, conditions, 1).play();
      if (groups.equals(view.groups())) {
        // The steps that led here were taken by nobody.
        return new View(
            1, byName, Set.of(), groups.stream().map(it -> new Group(it.seats(), 1)).toList());
      }
      view = new View(1, byName, Set.of(), groups);
    }
  }

  /**
   * The groups for the view after this one: equal to its own if nothing can or need be done. A
   * changed group dates from {@code view.number() + 1}.
   */
  public static List<Group> next(View view, Conditions conditions) {
    return new PlacementRound(view, conditions, view.number() + 1).play();
  }
}
