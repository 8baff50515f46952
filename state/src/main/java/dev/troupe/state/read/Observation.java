package dev.troupe.state.read;

import dev.troupe.cluster.view.Group;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.Answer;
import dev.troupe.state.message.Query;
import dev.troupe.state.peer.Outbox;
import dev.troupe.state.peer.Peers;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the rows that a write replaces, by joining what several nodes have.
 *
 * <p>It asks the homes, and this node, which keeps its own writes until the homes have them. When a
 * write may be on other nodes only, because a home is missing or a cut has just healed, it asks
 * every member in reach. It waits for all who are not slow, and for this node however slow it is.
 */
final class Observation extends Fetch {
  private final Disturbances disturbances;
  private final Set<NodeId> witnesses = new HashSet<>();
  private Answer joined;
  private int homesCaughtUp;

  Observation(
      Peers peers, Disturbances disturbances, Query query, Consumer<Answer> done, long now) {
    super(peers, query, done, now);
    this.disturbances = disturbances;
    joined = Answer.declined(query.id());
  }

  @Override
  void take(NodeId from, Answer answer) {
    if (answer.standing() != Answer.Standing.DECLINED) {
      witnesses.add(from);
      homesCaughtUp += answer.caughtUp() ? 1 : 0;
      joined = joined.join(answer);
    }
  }

  @Override
  Optional<Answer> advance(long now, Outbox<Query> queries) {
    List<NodeId> homes = peers.sources(query.key(), null);
    if (!joined.caughtUp()) {
      allowAskingAgain(homes, now);
    }
    homes.forEach(home -> ask(home, now, queries));
    ask(peers.self(), now, queries);
    if (mayLieElsewhere(homes)) {
      peers.membersInReach().forEach(member -> ask(member.id(), now, queries));
    }
    // A write does not wait for homes to come back, since it may be able to do without.
    boolean hopeless = homes.isEmpty();
    boolean waits = awaited.contains(peers.self()) || awaitsAnyoneNotLate();
    return !waits && (joined.caughtUp() || hopeless) ? Optional.of(atTimeout()) : Optional.empty();
  }

  private boolean mayLieElsewhere(List<NodeId> homes) {
    long expected = homes.stream().filter(h -> awaited.contains(h) && !peers.isLate(h)).count();
    return homesCaughtUp + expected < Group.HOMES
        || disturbances.hasJustHealed()
        || !canVouchForOwnWrites();
  }

  private boolean canVouchForOwnWrites() {
    return !disturbances.mayHaveLostOwnWrites()
        && (witnesses.contains(peers.self()) || awaited.contains(peers.self()));
  }

  /**
   * Without its own record, a node knows of its writes if too few are missing to hide three copies.
   */
  @Override
  Answer atTimeout() {
    boolean knowsOwnWrites =
        (witnesses.contains(peers.self()) && !disturbances.mayHaveLostOwnWrites())
            || missingOthers() + 1 < Group.HOMES;
    return knowsOwnWrites ? joined : joined.asPartial();
  }

  private long missingOthers() {
    return peers.view().members().values().stream()
        .filter(member -> !member.id().equals(peers.self()) && !witnesses.contains(member.id()))
        .count();
  }
}
