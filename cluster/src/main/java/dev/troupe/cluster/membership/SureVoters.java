package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The voters at hand that have surely forgotten nothing: each is the very start that was chosen, or
 * {@linkplain Evidence#continues continues} it. A majority of them may begin an epoch by itself.
 *
 * <p><b>Invariant:</b> such a majority has a node that knows of whatever was released after the
 * base. A start that continues a voter cannot tell whether a copy of its folder has run elsewhere.
 * So a majority has only one of them, and only among five voters. {@link Voting} and {@link Quorum}
 * see to it that no copy has counted together with the other two voters alone.
 */
record SureVoters(Agreement base, Collection<Member> present, Map<NodeId, Evidence> shown) {
  /** Nodes of earlier wire versions do not see to that. */
  private static final int SINCE_VERSION = 10;

  /** Whether a start that continues a voter may complete a majority under that agreement. */
  static boolean mayBeContinued(Agreement agreement, List<NodeId> voters) {
    return agreement.view().version() >= SINCE_VERSION && voters.size() >= Group.SEATS;
  }

  boolean areMost() {
    return base.view().version() >= SINCE_VERSION
        && areMostOf(base.voters())
        && (base.outgoing().isEmpty() || areMostOf(base.outgoing()));
  }

  /** All of the base's, with each start that continues one in its place. Those at hand go first. */
  List<NodeId> next() {
    Map<NodeId, NodeId> sure = new HashMap<>();
    base.voters().forEach(voter -> answering(voter).ifPresent(it -> sure.put(voter, it)));
    return base.voters().stream()
        .sorted(Comparator.comparing(voter -> !sure.containsKey(voter)))
        .map(voter -> sure.getOrDefault(voter, voter))
        .toList();
  }

  private boolean areMostOf(List<NodeId> voters) {
    List<NodeId> sure = voters.stream().flatMap(voter -> answering(voter).stream()).toList();
    long running = sure.stream().filter(voters::contains).count();
    boolean hasSuccessor = running < sure.size() && mayBeContinued(base, voters);
    return running + (hasSuccessor ? 1 : 0) > voters.size() / 2;
  }

  private Optional<NodeId> answering(NodeId voter) {
    return present.stream()
        .map(Member::id)
        .filter(id -> id.equals(voter) || continues(id, voter))
        .findFirst();
  }

  private boolean continues(NodeId start, NodeId voter) {
    return start.name().equals(voter.name())
        && shown.get(start) instanceof Evidence evidence
        && evidence.continues().contains(voter.incarnation());
  }
}
