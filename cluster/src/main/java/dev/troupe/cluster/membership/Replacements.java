package dev.troupe.cluster.membership;

import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides which members of the next view are {@linkplain View#unconfirmed unconfirmed}.
 *
 * <p><b>Invariant:</b> two starts of one name never both count towards majorities of a group.
 *
 * <p>Silence does not show that a node has ended: it may run on beyond a cut, and make a majority
 * with the seats there. So a start that takes the place of another counts only if it has {@link
 * Evidence} of the other's end, or once the other is fenced off. That is so when, in each of its
 * groups, a majority has settled a view without it. Every majority that the old start could be part
 * of then has a seat whose leases are good only for holders that no longer count the old start.
 */
final class Replacements {
  private final Agreement base;
  private final long number;
  private final Map<String, Long> unconfirmed;

  /** For the view that follows {@code base}, under that number. */
  Replacements(Agreement base, long number) {
    this.base = base;
    this.number = number;
    unconfirmed = new HashMap<>(base.view().unconfirmed());
  }

  /** Confirms the members whose predecessors are fenced off, or have an operator's word. */
  void review(Conditions conditions, Heartbeats heartbeats) {
    View view = base.view();
    for (Member member : view.members().values()) {
      Long since = unconfirmed.get(member.name());
      if (since != null
          && (isFencedOff(member.name(), since, conditions)
              || heartbeats
                  .report(member.id())
                  .filter(it -> it.evidence().confirmed())
                  .isPresent())) {
        unconfirmed.remove(member.name());
      }
    }
  }

  /** The restart of an unconfirmed member stays unconfirmed, since the first may still run. */
  void admit(NodeId joiner, Evidence evidence) {
    Member earlier = base.view().members().get(joiner.name());
    if (earlier != null && !earlier.id().equals(joiner) && !evidence.rulesOut(earlier.id(), base)) {
      unconfirmed.put(joiner.name(), number);
    }
  }

  /** Those of the next view's members that are unconfirmed. */
  Map<String, Long> among(Set<String> members) {
    unconfirmed.keySet().retainAll(members);
    return unconfirmed;
  }

  private boolean isFencedOff(String name, long since, Conditions conditions) {
    View view = base.view();
    return view.groups().stream()
        .filter(group -> group.seats().contains(name))
        .allMatch(group -> conditions.majorityHasSettled(view, group, since));
  }
}
