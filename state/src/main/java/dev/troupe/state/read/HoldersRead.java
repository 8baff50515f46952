package dev.troupe.state.read;

import dev.troupe.process.NodeId;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.Holders.Roll;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Joins what a shard's {@linkplain Holders holders} have. The result counts as {@linkplain
 * QueryAnswer#caughtUp caught up} if all have answered, or all but too few to have a write alone.
 */
final class HoldersRead extends Fetch {
  private final Roll roll;
  private final boolean waitsForSlow;
  private QueryAnswer joined;
  private int silent;
  private long askedInEpoch = -1;

  HoldersRead(
      StatePeers peers,
      Query query,
      Roll roll,
      boolean waitsForSlow,
      Consumer<QueryAnswer> done,
      long now) {
    super(peers, query, done, now);
    this.roll = roll;
    this.waitsForSlow = waitsForSlow;
    joined = QueryAnswer.declined(query.id());
    silent = roll.holders().size();
  }

  @Override
  void take(NodeId from, QueryAnswer answer) {
    if (!answer.isDeclined()) {
      silent--;
      joined = joined.join(answer);
    }
  }

  @Override
  Optional<QueryAnswer> advance(long now, BatchingOutbox<Query> queries) {
    // This runs for every answer, and there may be a hundred holders.
    if (askedInEpoch != peers.epoch()) {
      askedInEpoch = peers.epoch();
      for (NodeId holder : roll.holders()) {
        if (peers.isInReach(holder)) {
          ask(holder, now, queries);
        }
      }
    }
    boolean waits = awaitsAnyoneNotLate() || (waitsForSlow && !awaited.isEmpty() && !isEnough());
    return waits ? Optional.empty() : Optional.of(atTimeout());
  }

  @Override
  List<NodeId> needs() {
    return roll.holders().stream().filter(it -> peers.isInReach(it) && !peers.isLate(it)).toList();
  }

  private boolean isEnough() {
    return silent == 0 || roll.isConclusive(silent);
  }

  @Override
  Duration timeout() {
    return StateTiming.READ_HOLDERS;
  }

  @Override
  QueryAnswer atTimeout() {
    return joined.withStanding(
        isEnough() ? QueryAnswer.Standing.CAUGHT_UP : QueryAnswer.Standing.PARTIAL);
  }
}
