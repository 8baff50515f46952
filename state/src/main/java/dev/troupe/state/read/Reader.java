package dev.troupe.state.read;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.Answer;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Ask;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.peer.Outbox;
import dev.troupe.state.peer.Peers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches slices of rows. A read takes the first answer of a home that has caught up, and asks the
 * next home if one is slow. An observation, made for a write, joins the answers of every home that
 * is not slow, and of this node, which keeps its own writes until the homes have them.
 */
public final class Reader {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration BEFORE_ASKING_AGAIN = Duration.ofMillis(100);
  private static final int WINDOW = 2048;

  private final class Fetch {
    final Query query;
    final @Nullable String replica;
    final Consumer<Answer> done;
    final long made = host.nanoTime();
    final List<NodeId> asked = new ArrayList<>(1);
    final List<NodeId> awaited = new ArrayList<>(1);
    long askedAt;
    Answer gathered;

    Fetch(Query query, @Nullable String replica, Consumer<Answer> done) {
      this.query = query;
      this.replica = replica;
      this.done = done;
      gathered = Answer.declined(query.id());
    }
  }

  private final Host<StateMessage> host;
  private final Peers peers;
  private final Outbox<Query> queries;
  private final Alarm check;
  private final Deque<Fetch> waiting = new ArrayDeque<>();
  private final Map<Long, Fetch> running = new LinkedHashMap<>();
  private final Map<NodeId, Long> lastAnswer = new HashMap<>();
  private int runningWeight;
  private long lastId;

  /** Callers bound the number of fetches. */
  public Reader(Host<StateMessage> host, Peers peers) {
    this.host = host;
    this.peers = peers;
    queries = new Outbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Ask(items)));
    check = new Alarm(host, BETWEEN_CHECKS, this::check);
  }

  /**
   * Fetches one slice. If the answer is not {@linkplain Answer#caughtUp caught up}, no home gave
   * one in time.
   *
   * @param query its id is replaced
   * @param replica the only node to ask, if any
   */
  void fetch(Query query, @Nullable String replica, Consumer<Answer> done) {
    var fetch = new Fetch(query.withId(++lastId), replica, done);
    if (query.observing()) {
      // The writes in flight have a window of their own, and must not wait behind reads.
      start(fetch);
    } else {
      waiting.add(fetch);
      startWaiting();
    }
    check.set();
  }

  /** Takes in one answer. */
  public void onAnswer(NodeId from, Answer answer) {
    lastAnswer.put(from, host.nanoTime());
    if (answer.caughtUp()) {
      peers.setLate(from, false);
    }
    Fetch fetch = running.get(answer.id());
    if (fetch != null && fetch.awaited.remove(from)) {
      fetch.gathered = fetch.query.observing() ? fetch.gathered.join(answer) : answer;
      advance(fetch);
      startWaiting();
    }
  }

  /** It will not answer. */
  public void onPeerDown(NodeId peer) {
    queries.discard(peer);
    lastAnswer.remove(peer);
    running.values().forEach(fetch -> fetch.awaited.remove(peer));
  }

  private void startWaiting() {
    while (runningWeight < WINDOW && !waiting.isEmpty()) {
      start(waiting.remove());
    }
  }

  private void start(Fetch fetch) {
    running.put(fetch.query.id(), fetch);
    runningWeight += Query.weight(fetch.query.limit());
    askMore(fetch);
  }

  private void check() {
    long now = host.nanoTime();
    for (Fetch fetch : List.copyOf(running.values())) {
      for (NodeId node : fetch.awaited) {
        long quiet =
            Math.min(now - fetch.askedAt, now - lastAnswer.getOrDefault(node, fetch.askedAt));
        if (quiet > Peers.PATIENCE.toNanos()) {
          peers.setLate(node, true);
        }
      }
      if (now - fetch.made > TIMEOUT.toNanos()) {
        if (awaitsOwnWrites(fetch)) {
          fetch.gathered = Answer.declined(fetch.query.id());
        }
        finish(fetch);
      } else {
        advance(fetch);
      }
    }
    while (!waiting.isEmpty() && now - waiting.element().made > TIMEOUT.toNanos()) {
      Fetch fetch = waiting.remove();
      fetch.done.accept(fetch.gathered);
    }
    startWaiting();
    if (!running.isEmpty()) {
      check.set();
    }
  }

  private void advance(Fetch fetch) {
    boolean expectsMore =
        awaitsOwnWrites(fetch) || fetch.awaited.stream().anyMatch(node -> !peers.isLate(node));
    if (fetch.query.observing() && expectsMore) {
      return;
    }
    if (fetch.gathered.caughtUp() || isHopeless(fetch)) {
      finish(fetch);
    } else if (!expectsMore) {
      askMore(fetch);
    }
  }

  /** However slow its own disk is, a node must not overlook what it has written itself. */
  private boolean awaitsOwnWrites(Fetch fetch) {
    return fetch.query.observing() && fetch.awaited.contains(peers.self());
  }

  /** A write does not wait for homes to come back, since it may be able to do without. */
  private boolean isHopeless(Fetch fetch) {
    return fetch.query.observing() && fetch.awaited.isEmpty() && candidates(fetch).isEmpty();
  }

  private void askMore(Fetch fetch) {
    if (host.nanoTime() - fetch.askedAt > BEFORE_ASKING_AGAIN.toNanos()
        && fetch.asked.containsAll(candidates(fetch))) {
      fetch.asked.retainAll(fetch.awaited);
    }
    for (NodeId home : candidates(fetch)) {
      if (ask(fetch, home) && !fetch.query.observing()) {
        return;
      }
    }
    if (fetch.query.observing()) {
      ask(fetch, peers.self());
    }
  }

  private boolean ask(Fetch fetch, NodeId node) {
    if (fetch.asked.contains(node)) {
      return false;
    }
    fetch.asked.add(node);
    fetch.awaited.add(node);
    fetch.askedAt = host.nanoTime();
    queries.add(node, fetch.query, 1);
    return true;
  }

  private List<NodeId> candidates(Fetch fetch) {
    return peers.sources(fetch.query.key(), fetch.replica);
  }

  private void finish(Fetch fetch) {
    running.remove(fetch.query.id());
    runningWeight -= Query.weight(fetch.query.limit());
    fetch.done.accept(fetch.gathered);
  }
}
