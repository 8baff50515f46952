package dev.troupe.state.read;

import dev.troupe.process.NodeId;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.StatePeers;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One slice being fetched: whom it has asked, and who has yet to answer. */
abstract sealed class Fetch permits HomeRead, Observation, HoldersRead {
  private static final Duration BEFORE_ASKING_AGAIN = Duration.ofMillis(100);

  final StatePeers peers;
  final Query query;
  final Consumer<QueryAnswer> done;
  final long made;
  final Set<NodeId> awaited = new LinkedHashSet<>(2);
  private final Set<NodeId> asked = new HashSet<>(2);
  long askedAt;

  /** The nodes in whose windows it has a place. See {@link RecoveryLines}. */
  @Nullable Set<NodeId> places;

  Fetch(StatePeers peers, Query query, Consumer<QueryAnswer> done, long now) {
    this.peers = peers;
    this.query = query;
    this.done = done;
    made = now;
    askedAt = now;
  }

  /** Takes the answer of a node that was awaited. */
  abstract void take(NodeId from, QueryAnswer answer);

  /** Asks whoever should be asked now, and returns the result if there is nothing to wait for. */
  abstract Optional<QueryAnswer> advance(long now, BatchingOutbox<Query> queries);

  /** The nodes that it would wait for if it began now. */
  List<NodeId> needs() {
    return List.of();
  }

  /** How long it may take. */
  abstract Duration timeout();

  /** The result when time has run out. */
  abstract QueryAnswer atTimeout();

  /** Asks a node, unless it has been. */
  final boolean ask(NodeId node, long now, BatchingOutbox<Query> queries) {
    if (!asked.add(node)) {
      return false;
    }
    awaited.add(node);
    askedAt = now;
    queries.add(node, query, 1);
    return true;
  }

  /** After a pause, these may be asked again if they have answered. */
  final void allowAskingAgain(List<NodeId> nodes, long now) {
    if (now - askedAt > BEFORE_ASKING_AGAIN.toNanos() && asked.containsAll(nodes)) {
      asked.removeIf(node -> nodes.contains(node) && !awaited.contains(node));
    }
  }

  final boolean isOverdue(long now) {
    return now - made > timeout().toNanos();
  }

  final boolean awaitsAnyoneNotLate() {
    for (NodeId node : awaited) {
      if (!peers.isLate(node)) {
        return true;
      }
    }
    return false;
  }
}
