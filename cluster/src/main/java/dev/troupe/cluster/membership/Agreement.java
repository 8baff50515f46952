package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * A view, and who decides on the next one.
 *
 * @param cluster drawn at the founding, so that two clusters never take each other for one
 * @param epoch the number of the view with which these voters began
 * @param outgoing the voters before them, if this very agreement sealed their epoch
 * @param locations where the members, the voters, the outgoing ones and the removed nodes run
 * @param removed former members that have not handed over, oldest first; see {@link Removals}
 */
record Agreement(
    long cluster,
    long epoch,
    List<NodeId> voters,
    List<NodeId> outgoing,
    View view,
    Map<NodeId, NodeLocation> locations,
    List<NodeId> removed) {
  static final Agreement NONE =
      new Agreement(
          0,
          0,
          List.of(),
          List.of(),
          new View(0, Map.of(), Set.of(), List.of()),
          Map.of(),
          List.of());

  /** Drops the locations of all other nodes. */
  Agreement {
    locations = new HashMap<>(locations);
    locations
        .keySet()
        .removeIf(
            node ->
                !view.holds(node)
                    && !voters.contains(node)
                    && !outgoing.contains(node)
                    && !removed.contains(node));
  }

  long number() {
    return view.number();
  }

  boolean exists() {
    return number() > 0;
  }

  int majority() {
    return voters.size() / 2 + 1;
  }

  /** The nodes whose disks must hold whatever was released after this agreement. */
  SequencedSet<String> keepers() {
    SequencedSet<String> names = new LinkedHashSet<>();
    outgoing.forEach(voter -> names.add(voter.name()));
    voters.forEach(voter -> names.add(voter.name()));
    return names;
  }

  /** The next agreement of this epoch. */
  Agreement followedBy(View next, List<NodeId> nowRemoved) {
    return new Agreement(cluster, epoch, voters, List.of(), next, locations, nowRemoved);
  }

  /** The last agreement of this epoch, which is also the first of the next. */
  Agreement sealedBy(View next, List<NodeId> nowRemoved, List<NodeId> successors) {
    return new Agreement(cluster, next.number(), successors, voters, next, locations, nowRemoved);
  }

  /** A copy that also knows where those of its nodes run that have shown this evidence. */
  Agreement locating(Map<NodeId, Evidence> shown) {
    Map<NodeId, NodeLocation> more = new HashMap<>(locations);
    shown.forEach((node, evidence) -> more.put(node, evidence.location()));
    return new Agreement(cluster, epoch, voters, outgoing, view, more, removed);
  }
}
