package dev.troupe.state.read;

import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import dev.troupe.state.message.Answer;
import dev.troupe.state.message.Query;
import dev.troupe.state.peer.Outbox;
import dev.troupe.state.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read: it takes the first answer of a home that has caught up, and moves on from a slow one. */
final class Lookup extends Fetch {
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  final boolean isRecovery = WorkClass.current() == WorkClass.RECOVERY;
  private final @Nullable String replica;
  private @Nullable Answer result;

  Lookup(Peers peers, Query query, @Nullable String replica, Consumer<Answer> done, long now) {
    super(peers, query, done, now);
    this.replica = replica;
  }

  @Override
  void take(NodeId from, Answer answer) {
    result = answer.caughtUp() ? answer : null;
  }

  @Override
  Optional<Answer> advance(long now, Outbox<Query> queries) {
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
  Duration timeout() {
    return TIMEOUT;
  }

  @Override
  Answer atTimeout() {
    return Answer.declined(query.id());
  }
}
