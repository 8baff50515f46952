package dev.troupe.state.read;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a write replaces, by joining what several nodes have.
 *
 * <p>It asks the homes, the {@linkplain Holders holders} of what may be on no home, and this node,
 * which keeps its own writes until the homes have them. When a home is missing, or nobody has seen
 * an expected dot, it asks every member in reach.
 *
 * <p>Invariant: its result counts as caught up only if it lacks the rows of no more nodes in reach
 * than its {@linkplain Query.Purpose#slowNodesLeftOut purpose allows}. Those must be slow, and are
 * still waited for if they are this node, or while an expected dot is missing.
 */
final class Observation extends Fetch {
  /** Those whose last answer was that they have no room. They are asked again. */
  private final List<NodeId> busy = new ArrayList<>(0);

  private final Holders holders;
  private final Dots disputed;
  private @Nullable Dots onEveryHome;
  private QueryAnswer joined;
  private int homesCaughtUp;
  private boolean wasAnyBusy;
  private List<Member> askedMembers = List.of();
  private List<NodeId> askedHolders = List.of();

  /**
   * @param done if the write carries parts of the values over, it also gets the dots of the rows
   *     that one node shows and a home does not
   */
  Observation(
      StatePeers peers,
      Holders holders,
      Query query,
      BiConsumer<QueryAnswer, Dots> done,
      long now) {
    var disputed = new Dots();
    super(peers, query, answer -> done.accept(answer, disputed), now);
    this.disputed = disputed;
    this.holders = holders;
    joined = QueryAnswer.declined(query.id());
  }

  @Override
  void take(NodeId from, QueryAnswer answer) {
    wasAnyBusy |= answer.standing() == QueryAnswer.Standing.BUSY;
    if (answer.standing() == QueryAnswer.Standing.BUSY) {
      busy.add(from);
    } else if (!answer.isDeclined()) {
      homesCaughtUp += answer.caughtUp() ? 1 : 0;
      joined = joined.join(answer);
      if (query.purpose() == Query.Purpose.REPLACE) {
        compare(answer);
      }
    }
  }

  private void compare(QueryAnswer answer) {
    if (answer.caughtUp()) {
      Dots shown = Dots.of(answer.slice().rows());
      onEveryHome = onEveryHome == null ? shown : onEveryHome.intersection(shown);
    }
    if (onEveryHome != null) {
      disputed.addAll(Dots.of(joined.slice().rows()).without(onEveryHome));
    }
  }

  @Override
  Optional<QueryAnswer> advance(long now, BatchingOutbox<Query> queries) {
    List<NodeId> homes = peers.sources(query.key(), null);
    if (!joined.caughtUp()) {
      allowAskingAgain(homes, now);
    }
    for (NodeId home : homes) {
      ask(home, now, queries);
    }
    ask(peers.self(), now, queries);
    if (!busy.isEmpty()) {
      allowAskingAgain(busy, now);
      busy.removeIf(
          node -> !peers.isInReach(node) || awaited.contains(node) || ask(node, now, queries));
    }
    // This runs for every answer, and there may be a hundred members.
    List<NodeId> holding = holders.of(peers.view().shardOf(Fence.subjectOf(query.key())));
    if (!holding.equals(askedHolders)) {
      askedHolders = holding;
      holding.forEach(holder -> ask(holder, now, queries));
    }
    if (mayLieElsewhere(homes) && !peers.membersInReach().equals(askedMembers)) {
      askedMembers = peers.membersInReach();
      askedMembers.forEach(member -> ask(member.id(), now, queries));
    }
    // A write does not wait for homes to come back, since it may be able to do without.
    boolean hopeless = homes.isEmpty();
    return !waits() && (joined.caughtUp() || hopeless) ? Optional.of(joined) : Optional.empty();
  }

  private boolean mayLieElsewhere(List<NodeId> homes) {
    int due = 0;
    for (NodeId home : homes) {
      due += awaited.contains(home) && !peers.isLate(home) ? 1 : 0;
    }
    return homesCaughtUp + due < Group.HOMES || (missesDots() && due == 0);
  }

  private boolean waits() {
    return isIncomplete()
        || awaited.contains(peers.self())
        || awaitsAnyoneNotLate()
        || (missesDots() && joined.caughtUp() && !awaited.isEmpty());
  }

  private boolean isIncomplete() {
    return awaited.size() + busy.size() > query.purpose().slowNodesLeftOut();
  }

  private boolean missesDots() {
    return query.expected().length() > 0 && !joined.hasSeenAll();
  }

  @Override
  Duration timeout() {
    return isIncomplete() ? StateTiming.OBSERVE_WHILE_INCOMPLETE : StateTiming.OBSERVE;
  }

  /** A write may do without homes that are away, but not without those that are slow or busy. */
  @Override
  QueryAnswer atTimeout() {
    return isIncomplete() || (wasAnyBusy && !joined.caughtUp())
        ? QueryAnswer.busy(query.id())
        : joined;
  }
}
