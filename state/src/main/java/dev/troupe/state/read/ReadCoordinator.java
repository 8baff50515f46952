package dev.troupe.state.read;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Ask;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.peer.TimeoutCheck;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs fetches: it batches their queries, bounds how many run, and notices who is slow. */
public final class ReadCoordinator {
  private static final Duration BEFORE_TRYING_AGAIN = Duration.ofMillis(150);
  private static final int WINDOW = 2048;

  /** The rest of the window is kept for live reads. */
  private static final int RECOVERY_WINDOW = 1536;

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final Holders holders;
  private final BatchingOutbox<Query> queries;
  private final TimeoutCheck check;
  private final OnDemandTimer nextTry;
  private final List<HomeRead> stranded = new ArrayList<>();
  private final Deque<Fetch> waiting = new ArrayDeque<>();
  private final RecoveryLines waitingRecovery = new RecoveryLines();
  private final Map<Long, Fetch> running = new LinkedHashMap<>();
  private final Map<NodeId, Long> lastAnswer = new HashMap<>();
  private Set<NodeId> wereLate = Set.of();
  private int runningWeight;
  private int lookups;
  private long lastId;

  /** Callers bound the number of fetches. */
  public ReadCoordinator(Host<StateMessage> host, StatePeers peers, Holders holders) {
    this.host = host;
    this.peers = peers;
    this.holders = holders;
    queries = new BatchingOutbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Ask(items)));
    check = new TimeoutCheck(host, this::check);
    nextTry = new OnDemandTimer(host, BEFORE_TRYING_AGAIN, this::tryStrandedAgain);
  }

  /**
   * Fetches one slice. If the answer is not {@linkplain QueryAnswer#caughtUp caught up}, no home
   * gave one in time.
   *
   * @param query its id is replaced
   * @param replica the only node to ask, if any
   */
  void fetch(Query query, @Nullable String replica, Consumer<QueryAnswer> done) {
    Query numbered = query.withId(++lastId);
    if (query.observing()) {
      // The writes in flight have a window of their own, and must not wait behind reads.
      BiConsumer<QueryAnswer, Dots> then = (seen, disputed) -> settle(query, seen, disputed, done);
      start(new Observation(peers, holders, numbered, then, host.nanoTime()));
    } else {
      enqueue(new HomeRead(peers, numbered, replica, done, host.nanoTime()));
      startWaiting();
    }
    check.set(running.size());
  }

  /**
   * A row that a home lacks is either new or removed, and the removal intent of a removal is soon
   * gone. So this observes once more, and asks which of those rows are removed.
   */
  private void settle(Query query, QueryAnswer seen, Dots disputed, Consumer<QueryAnswer> done) {
    if (disputed.isEmpty()) {
      done.accept(seen);
      return;
    }
    disputed.addAll(Dots.decode(query.probe()));
    Query again = query.withId(++lastId).withProbe(disputed.encode());
    BiConsumer<QueryAnswer, Dots> then = (later, _) -> done.accept(later.caughtUp() ? later : seen);
    start(new Observation(peers, holders, again, then, host.nanoTime()));
    check.set(running.size());
  }

  /** Fetches one slice from holders. It may ask many, so it takes its turn as recovery does. */
  void canvass(Query query, Holders.Roll roll, boolean waitsForSlow, Consumer<QueryAnswer> done) {
    waitingRecovery.add(
        new HoldersRead(peers, query.withId(++lastId), roll, waitsForSlow, done, host.nanoTime()));
    startWaiting();
    check.set(running.size());
  }

  /** Takes in one answer. */
  public void onAnswer(NodeId from, QueryAnswer answer) {
    lastAnswer.put(from, host.nanoTime());
    if (!answer.isDeclined()) {
      peers.setLate(from, false);
    }
    Fetch fetch = running.get(answer.id());
    if (fetch != null && fetch.awaited.remove(from)) {
      waitingRecovery.onAnswered(fetch, from);
      fetch.take(from, answer);
      advance(fetch);
      startWaiting();
    }
  }

  /** It will not answer. */
  public void onPeerDown(NodeId peer) {
    queries.discard(peer);
    lastAnswer.remove(peer);
    running.values().forEach(fetch -> fetch.awaited.remove(peer));
    waitingRecovery.reconsider(peer);
  }

  private void startWaiting() {
    for (Fetch fetch; (fetch = nextWaiting()) != null; ) {
      if (fetch.isOverdue(host.nanoTime())) {
        waitingRecovery.onStopped(fetch);
        fetch.done.accept(fetch.atTimeout());
      } else {
        start(fetch);
      }
    }
  }

  private void enqueue(HomeRead lookup) {
    if (lookup.isRecovery) {
      waitingRecovery.add(lookup);
    } else {
      waiting.add(lookup);
    }
  }

  /** One whose time is up needs no room, and must not wait for it. */
  private @Nullable Fetch nextWaiting() {
    if (runningWeight < WINDOW && !waiting.isEmpty()) {
      return waiting.remove();
    }
    boolean hasRoom = lookups < RECOVERY_WINDOW && runningWeight < WINDOW;
    return waitingRecovery.poll(hasRoom, host.nanoTime());
  }

  private void start(Fetch fetch) {
    running.put(fetch.query.id(), fetch);
    lookups += fetch instanceof Observation ? 0 : 1;
    runningWeight += Query.weight(fetch.query.limit());
    advance(fetch);
  }

  private void check() {
    long now = host.nanoTime();
    var late = new LinkedHashSet<NodeId>();
    for (Fetch fetch : List.copyOf(running.values())) {
      for (NodeId node : fetch.awaited) {
        long quiet =
            Math.min(now - fetch.askedAt, now - lastAnswer.getOrDefault(node, fetch.askedAt));
        if (quiet > peers.patience().nanos(fetch.made, now)) {
          peers.setLate(node, true);
          late.add(node);
        }
      }
      if (fetch.isOverdue(now)) {
        finish(fetch, fetch.atTimeout());
      } else {
        advance(fetch);
      }
    }
    late.stream().filter(node -> !wereLate.contains(node)).forEach(waitingRecovery::reconsider);
    wereLate = late;
    startWaiting();
    if (!running.isEmpty() || !waitingRecovery.isEmpty()) {
      check.set(running.size());
    }
  }

  private void advance(Fetch fetch) {
    Optional<QueryAnswer> result = fetch.advance(host.nanoTime(), queries);
    if (result.isPresent()) {
      finish(fetch, result.get());
    } else if (fetch instanceof HomeRead lookup && fetch.awaited.isEmpty()) {
      // With nobody to ask, it must not keep the reads of other shards out of the window.
      stop(fetch);
      stranded.add(lookup);
      nextTry.set();
    }
  }

  private void tryStrandedAgain() {
    stranded.forEach(this::enqueue);
    stranded.clear();
    startWaiting();
    check.set(running.size());
  }

  private void stop(Fetch fetch) {
    running.remove(fetch.query.id());
    waitingRecovery.onStopped(fetch);
    lookups -= fetch instanceof Observation ? 0 : 1;
    runningWeight -= Query.weight(fetch.query.limit());
  }

  private void finish(Fetch fetch, QueryAnswer result) {
    stop(fetch);
    fetch.done.accept(result);
  }
}
