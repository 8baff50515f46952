package dev.troupe.state.read;

import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read: it takes the first answer of a home that has caught up, and moves on from a slow one. */
final class HomeRead extends Fetch {
  final boolean isRecovery = WorkClass.current() == WorkClass.RECOVERY;
  private final @Nullable String replica;
  private @Nullable QueryAnswer result;

  HomeRead(
      StatePeers peers,
      Query query,
      @Nullable String replica,
      Consumer<QueryAnswer> done,
      long now) {
    super(peers, query, done, now);
    this.replica = replica;
  }

  @Override
  void take(NodeId from, QueryAnswer answer) {
    result = answer.caughtUp() ? answer : null;
  }

  @Override
  Optional<QueryAnswer> advance(long now, BatchingOutbox<Query> queries) {
    if (result == null && !awaitsAnyoneNotLate()) {
      List<NodeId> homes = peers.sources(query.key(), replica);
      allowAskingAgain(homes, now);
      for (NodeId home : homes) {
        if (ask(home, now, queries)) {
          break;
        }
      }
    }
    return Optional.ofNullable(result);
  }

  @Override
  List<NodeId> needs() {
    List<NodeId> homes = peers.sources(query.key(), replica);
    return homes.subList(0, Math.min(1, homes.size()));
  }

  @Override
  Duration timeout() {
    return StateTiming.READ;
  }

  @Override
  QueryAnswer atTimeout() {
    return QueryAnswer.declined(query.id());
  }
}
