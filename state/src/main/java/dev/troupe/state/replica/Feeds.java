package dev.troupe.state.replica;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.index.Index;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Follow;
import dev.troupe.state.message.StateMessage.Updates;
import dev.troupe.state.message.Update;
import dev.troupe.state.message.Update.Phase;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.peer.Outbox;
import dev.troupe.state.peer.Peers;
import dev.troupe.state.store.KeyChange;
import dev.troupe.state.store.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends followers the rows within a place, slice by slice, and every change to them.
 *
 * <p>Invariant: slices and changes leave in the order in which the store's turns produced them, so
 * a follower that applies them in order ends up with the replica's rows.
 */
public final class Feeds {
  private static final Duration BETWEEN_SIGNS_OF_LIFE = Duration.ofMillis(250);
  private static final Duration WHILE_CONGESTED = Duration.ofMillis(10);
  private static final int CONGESTED_BYTES = 256 << 10;
  private static final int FIRST_SLICE = 64;
  private static final int LATER_SLICES = 1024;

  private static final class Feed {
    final NodeId follower;
    final long id;
    final String key;
    final int shard;
    final Bytes scope;

    /** Null until the first slice is read: earlier changes are part of that. */
    @Nullable Phase phase;

    @Nullable Feed nextOfKey;
    @Nullable Feed previousOfKey;

    Feed(NodeId follower, long id, String key, int shard, Bytes scope) {
      this.shard = shard;
      this.follower = follower;
      this.id = id;
      this.key = key;
      this.scope = scope;
    }
  }

  private final Host<StateMessage> host;
  private final Peers peers;
  private final StoreQueue queue;
  private final IntPredicate caughtUp;
  private final Backlog backlog;
  private final Outbox<Update> updates;
  private final Alarm signOfLife;
  private final Map<NodeId, Index<Long, Feed>> byFollower = new LinkedHashMap<>();

  /** The first feed of each key. */
  private final Index<String, Feed> byKey = new Index<>(feed -> feed.key);

  /** The shards that may have feeds, so that most views need no pass over those. */
  private final BitSet fed = new BitSet();

  private Bytes lastScope = Bytes.EMPTY;

  /** {@code caughtUp} tells the shards for which reads may be answered. */
  public Feeds(Host<StateMessage> host, Peers peers, StoreQueue queue, IntPredicate caughtUp) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    this.caughtUp = caughtUp;
    backlog = new Backlog(host, peers);
    updates = new Outbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Updates(items)));
    signOfLife = new Alarm(host, BETWEEN_SIGNS_OF_LIFE, this::showLife);
  }

  /** Starts or stops a feed. */
  public void onRequest(NodeId from, Follow.Request request) {
    if (!request.start()) {
      Index<Long, Feed> ofFollower = byFollower.get(from);
      Feed feed = ofFollower == null ? null : ofFollower.get(request.feed());
      if (feed != null) {
        drop(feed);
      }
    } else if (canServe(request.key())) {
      // Feeds come in runs of one type, which can share the bytes of their scope.
      lastScope = request.scope().equals(lastScope) ? lastScope : request.scope();
      Feed other = byKey.get(request.key());
      var feed =
          new Feed(
              from,
              request.feed(),
              other == null ? request.key() : other.key,
              peers.view().shardOf(request.key()),
              lastScope);
      fed.set(feed.shard);
      feed.nextOfKey = other;
      if (other != null) {
        other.previousOfKey = feed;
      }
      byKey.put(feed);
      byFollower.computeIfAbsent(from, _ -> new Index<>(each -> each.id)).put(feed);
      signOfLife.set();
      load(feed, Bytes.EMPTY, FIRST_SLICE);
    } else {
      updates.add(from, Update.ended(request.feed(), ""), 1);
    }
  }

  /** Passes on what a turn has changed, ahead of the acknowledgements of those writes. */
  public void onCommitted(List<KeyChange> changes) {
    for (KeyChange change : changes) {
      for (Feed feed = byKey.get(change.key()); feed != null; feed = feed.nextOfKey) {
        List<Row> added = within(change.added(), feed.scope);
        List<Row> removed = within(change.removed(), feed.scope);
        if (feed.phase != null && !(added.isEmpty() && removed.isEmpty())) {
          send(feed, feed.phase, added, removed);
        }
      }
    }
    if (!changes.isEmpty()) {
      updates.flush();
    }
  }

  /** Ends the feeds of shards that this node no longer answers for. */
  public void endUnserved() {
    int[] unserved = fed.stream().filter(caughtUp.negate()).toArray();
    if (unserved.length == 0) {
      return;
    }
    Arrays.stream(unserved).forEach(fed::clear);
    byFollower.values().stream()
        .flatMap(Index::values)
        .filter(feed -> !fed.get(feed.shard))
        .toList()
        .forEach(feed -> end(feed, ""));
  }

  /** A follower's feeds end with its stream. */
  public void onPeerDown(NodeId peer) {
    Index<Long, Feed> ofFollower = byFollower.get(peer);
    if (ofFollower != null) {
      ofFollower.values().toList().forEach(this::drop);
    }
    updates.discard(peer);
  }

  private boolean canServe(String key) {
    return peers.hasJoined() && caughtUp.test(peers.view().shardOf(key));
  }

  private void load(Feed feed, Bytes from, int limit) {
    if (feed.phase == Phase.ENDED) {
      return;
    }
    Runnable later = () -> host.schedule(WHILE_CONGESTED, () -> load(feed, from, limit));
    if (from.length() > 0 && host.backlog(feed.follower, Lane.LIVE) > CONGESTED_BYTES) {
      later.run();
      return;
    }
    queue
        .clients()
        .run(
            Query.weight(limit),
            store -> {
              store.watch(feed.key, true);
              return queue
                  .allowance()
                  .read(
                      List.of(feed.key, feed.scope, from),
                      () ->
                          store.rows().within(feed.shard, feed.key, feed.scope, from, limit, true),
                      slice -> Row.bytes(slice.rows()));
            },
            found -> found.ifPresentOrElse(slice -> loaded(feed, slice), later),
            () -> end(feed, ""));
  }

  private void loaded(Feed feed, Slice slice) {
    if (!slice.otherType().isEmpty()) {
      end(feed, slice.otherType());
    } else if (feed.phase != Phase.ENDED) {
      feed.phase = slice.hasMore() ? Phase.LOADING : Phase.CURRENT;
      send(feed, feed.phase, slice.rows(), List.of());
      if (slice.hasMore()) {
        load(feed, slice.next(), LATER_SLICES);
      }
    }
  }

  /**
   * A change that is too large for a message ends the feed. The follower then loads the rows anew,
   * slice by slice, and still sees the change all at once.
   */
  private void send(Feed feed, Phase phase, List<Row> added, List<Row> removed) {
    long bytes = bytes(added) + bytes(removed);
    if (bytes > Backlog.MAX_FOR_ONE || !backlog.hasRoom(feed.follower, (int) bytes)) {
      end(feed, "");
    } else {
      updates.add(
          feed.follower,
          new Update(feed.id, phase, added, removed, ""),
          Delta.weight(1, (int) bytes));
    }
  }

  private static long bytes(List<Row> rows) {
    long bytes = 0;
    for (Row row : rows) {
      bytes += row.bytes();
    }
    return bytes;
  }

  private void end(Feed feed, String otherType) {
    if (feed.phase != Phase.ENDED) {
      drop(feed);
      updates.add(feed.follower, Update.ended(feed.id, otherType), 1);
    }
  }

  private void drop(Feed feed) {
    feed.phase = Phase.ENDED;
    Index<Long, Feed> ofFollower = requireNonNull(byFollower.get(feed.follower));
    ofFollower.remove(feed.id);
    if (ofFollower.size() == 0) {
      byFollower.remove(feed.follower);
    }
    String key = feed.key;
    if (feed.nextOfKey != null) {
      feed.nextOfKey.previousOfKey = feed.previousOfKey;
    }
    if (feed.previousOfKey != null) {
      feed.previousOfKey.nextOfKey = feed.nextOfKey;
    } else if (feed.nextOfKey != null) {
      byKey.put(feed.nextOfKey);
    } else {
      byKey.remove(key);
      queue.clients().run(0, store -> store.watch(key, false), _ -> {}, () -> {});
    }
  }

  /**
   * It takes a turn of the store, so that followers leave a replica whose disk is stuck. It passes
   * the clients, since followers that left a busy replica would only make more work for all.
   */
  private void showLife() {
    if (!byFollower.isEmpty()) {
      queue
          .repair()
          .run(
              1,
              _ -> new Updates(List.of()),
              none -> {
                byFollower
                    .keySet()
                    .forEach(follower -> host.sendUnhurried(follower, Lane.LIVE, none));
                signOfLife.set();
              },
              signOfLife::set);
    }
  }

  private static List<Row> within(List<Row> rows, Bytes scope) {
    var within = new ArrayList<Row>(rows.size());
    for (Row row : rows) {
      if (Places.isWithin(row.place(), scope)) {
        within.add(row);
      }
    }
    return List.copyOf(within);
  }
}
