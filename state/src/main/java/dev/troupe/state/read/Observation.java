package dev.troupe.state.read;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Fence;
import dev.troupe.state.message.Answer;
import dev.troupe.state.message.Query;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.Outbox;
import dev.troupe.state.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a write replaces, by joining what several nodes have.
 *
 * <p>It asks the homes, the {@linkplain Holders holders} of what may be on no home, and this node,
 * which keeps its own writes until the homes have them. When a home is missing, or nobody has seen
 * an expected dot, it asks every member in reach. It waits for all who are not slow, for this node
 * however slow it is, and for anyone while an expected dot is missing.
 */
final class Observation extends Fetch {
  /** A write may go ahead with what it has by then, so this must leave it time to be delivered. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Holders holders;
  private final Dots disputed;
  private @Nullable Dots onEveryHome;
  private Answer joined;
  private int homesCaughtUp;
  private boolean wasAnyBusy;
  private List<Member> askedMembers = List.of();
  private List<NodeId> askedHolders = List.of();

  /**
   * @param done if the write carries parts of the values over, it also gets the dots of the rows
   *     that one node shows and a home does not
   */
  Observation(Peers peers, Holders holders, Query query, BiConsumer<Answer, Dots> done, long now) {
    var disputed = new Dots();
    super(peers, query, answer -> done.accept(answer, disputed), now);
    this.disputed = disputed;
    this.holders = holders;
    joined = Answer.declined(query.id());
  }

  @Override
  void take(NodeId from, Answer answer) {
    wasAnyBusy |= answer.standing() == Answer.Standing.BUSY;
    if (!answer.isDeclined()) {
      homesCaughtUp += answer.caughtUp() ? 1 : 0;
      joined = joined.join(answer);
      if (query.purpose() == Query.Purpose.REPLACE) {
        compare(answer);
      }
    }
  }

  private void compare(Answer answer) {
    if (answer.caughtUp()) {
      Dots shown = Dots.of(answer.slice().rows());
      onEveryHome = onEveryHome == null ? shown : onEveryHome.intersection(shown);
    }
    if (onEveryHome != null) {
      disputed.addAll(Dots.of(joined.slice().rows()).without(onEveryHome));
    }
  }

  @Override
  Optional<Answer> advance(long now, Outbox<Query> queries) {
    List<NodeId> homes = peers.sources(query.key(), null);
    if (!joined.caughtUp()) {
      allowAskingAgain(homes, now);
    }
    for (NodeId home : homes) {
      ask(home, now, queries);
    }
    ask(peers.self(), now, queries);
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
    return awaited.contains(peers.self())
        || awaitsAnyoneNotLate()
        || (missesDots() && joined.caughtUp() && !awaited.isEmpty());
  }

  private boolean missesDots() {
    return query.expected().length() > 0 && !joined.hasSeenAll();
  }

  @Override
  Duration timeout() {
    return TIMEOUT;
  }

  /** A write may do without homes that are away, but not without those that are merely busy. */
  @Override
  Answer atTimeout() {
    return wasAnyBusy && !joined.caughtUp() ? Answer.busy(query.id()) : joined;
  }
}
