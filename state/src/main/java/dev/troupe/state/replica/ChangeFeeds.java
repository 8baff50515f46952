package dev.troupe.state.replica;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.FeedUpdate;
import dev.troupe.state.message.FeedUpdate.Phase;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Follow;
import dev.troupe.state.message.StateMessage.Updates;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.Followed.Feed;
import dev.troupe.state.replica.Followed.Place;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.KeyChange;
import dev.troupe.state.store.Slice;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends followers the rows within places, slice by slice, and every change to them.
 *
 * <p>Invariant: slices and changes leave in the order in which the store's turns produced them, so
 * a follower that applies them in order ends up with the replica's rows.
 */
public final class ChangeFeeds {
  private static final Duration WHILE_CONGESTED = Duration.ofMillis(10);
  private static final int CONGESTED_BYTES = 256 << 10;
  private static final int FIRST_SLICE = 64;
  private static final int LATER_SLICES = 1024;
  private static final int CLEARED_PER_STEP = 512;

  /** Reads a slice of a place, and answers a ticket. With a limit of 0 it only answers. */
  private record Reading(Place place, long ticket, Bytes from, int limit) {}

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final StoreQueue queue;
  private final IntPredicate caughtUp;
  private final RowBacklog backlog;
  private final BatchingOutbox<FeedUpdate> updates;
  private final OnDemandTimer signOfLife;
  private final Followed followed = new Followed();
  private final Map<NodeId, Map<Long, Feed>> byFollower = new LinkedHashMap<>();

  /** The feeds that have ended, and whose places are still being cleared away. */
  private final Deque<Feed> ended = new ArrayDeque<>();

  /** {@code caughtUp} tells the shards for which reads may be answered. */
  public ChangeFeeds(
      Host<StateMessage> host, StatePeers peers, StoreQueue queue, IntPredicate caughtUp) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    this.caughtUp = caughtUp;
    backlog = new RowBacklog(host, peers);
    updates =
        new BatchingOutbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Updates(items)));
    signOfLife = new OnDemandTimer(host, StateTiming.FEED_HEARTBEAT, this::showLife);
  }

  /** Carries out some requests, with one job of the store for all. */
  public void onFollow(NodeId from, Follow follow) {
    var readings = new ArrayList<Reading>(follow.requests().size());
    for (Follow.Request request : follow.requests()) {
      if (feedFor(from, request) instanceof Feed feed) {
        onRequest(feed, request, readings);
      }
    }
    unwatch();
    read(readings);
  }

  private @Nullable Feed feedFor(NodeId from, Follow.Request request) {
    Feed feed = byFollower.getOrDefault(from, Map.of()).get(request.feed());
    if (feed != null || request.action() != Follow.Action.START) {
      return feed;
    }
    if (!peers.hasJoined() || !caughtUp.test(peers.view().shardOf(request.key()))) {
      updates.add(from, FeedUpdate.feedEnded(request.feed()), 1);
      return null;
    }
    feed = followed.newFeed(from, request.feed(), peers.view().shardOf(request.key()));
    byFollower.computeIfAbsent(from, _ -> new LinkedHashMap<>()).put(feed.id, feed);
    signOfLife.set();
    return feed;
  }

  private void onRequest(Feed feed, Follow.Request request, List<Reading> readings) {
    Place held = feed.at(request.slot());
    switch (request.action()) {
      case START -> {
        Place place = followed.add(feed, request.slot(), request.key(), request.scope());
        place.ticket = request.ticket();
        readings.add(new Reading(place, request.ticket(), Bytes.EMPTY, FIRST_SLICE));
      }
      case CONFIRM -> {
        if (held != null) {
          readings.add(new Reading(held, request.ticket(), Bytes.EMPTY, 0));
        }
      }
      case STOP -> {
        if (held != null) {
          followed.remove(held);
        }
      }
      case END_FEED -> drop(feed);
    }
  }

  /** Passes on what a turn has changed, ahead of the acknowledgements of those writes. */
  public void onCommitted(List<KeyChange> changes) {
    if (changes.isEmpty() || byFollower.isEmpty()) {
      return;
    }
    for (KeyChange change : changes) {
      Place place = followed.firstOf(peers.view().shardOf(change.key()), change.key());
      for (; place != null; place = place.nextOfKey) {
        List<Row> added = within(change.added(), place.scope);
        List<Row> removed = within(change.removed(), place.scope);
        if (!(added.isEmpty() && removed.isEmpty())) {
          send(place, added, removed);
        }
      }
    }
    updates.flush();
  }

  /** Ends the feeds of shards that this node no longer answers for. */
  public void endUnserved() {
    List<Feed> unserved =
        byFollower.values().stream()
            .flatMap(feeds -> feeds.values().stream())
            .filter(feed -> !caughtUp.test(feed.shard))
            .toList();
    for (Feed feed : unserved) {
      drop(feed);
      updates.add(feed.follower, FeedUpdate.feedEnded(feed.id), 1);
    }
  }

  /** A follower's feeds end with its stream. */
  public void onPeerDown(NodeId peer) {
    List.copyOf(byFollower.getOrDefault(peer, Map.of()).values()).forEach(this::drop);
    updates.discard(peer);
  }

  private void read(List<Reading> wanted) {
    var readings = new ArrayList<>(wanted);
    readings.removeIf(reading -> reading.place.hasEnded());
    if (readings.isEmpty()) {
      return;
    }
    queue
        .subscriptions()
        .run(
            readings.stream().mapToInt(reading -> Query.weight(reading.limit)).sum(),
            store -> readings.stream().map(reading -> sliceFor(reading, store)).toList(),
            slices -> {
              for (int i = 0; i < slices.size(); i++) {
                onRead(readings.get(i), slices.get(i).orElse(null));
              }
            },
            () -> readings.forEach(reading -> end(reading.place, "")));
  }

  /** In a turn of the store. It is empty if that has no room. */
  private Optional<Slice> sliceFor(Reading reading, FactStore store) {
    if (reading.limit == 0) {
      return Optional.of(Slice.EMPTY);
    }
    Place place = reading.place;
    int shard = place.feed.shard;
    store.watch(shard, place.key, true);
    return queue
        .allowance()
        .read(
            List.of(place.key, place.scope, reading.from),
            () ->
                store
                    .rows()
                    .within(shard, place.key, place.scope, reading.from, reading.limit, true),
            slice -> Row.bytes(slice.rows()));
  }

  private void onRead(Reading reading, @Nullable Slice slice) {
    Place place = reading.place;
    place.ticket = Math.max(place.ticket, reading.ticket);
    if (slice == null) {
      host.schedule(WHILE_CONGESTED, () -> readOn(reading));
    } else if (!slice.otherType().isEmpty()) {
      end(place, slice.otherType());
    } else if (!place.hasEnded()) {
      if (reading.limit > 0) {
        place.phase = slice.hasMore() ? Phase.LOADING : Phase.CURRENT;
      }
      send(place, slice.rows(), List.of());
      if (slice.hasMore()) {
        readOn(new Reading(place, reading.ticket, slice.next(), LATER_SLICES));
      }
    }
  }

  private void readOn(Reading reading) {
    if (reading.from.length() > 0
        && !reading.place.hasEnded()
        && host.backlog(reading.place.feed.follower, Lane.LIVE) > CONGESTED_BYTES) {
      host.schedule(WHILE_CONGESTED, () -> readOn(reading));
    } else {
      read(List.of(reading));
    }
  }

  /**
   * A change that is too large for a message ends the place. The follower then loads the rows anew,
   * slice by slice, and still sees the change all at once.
   */
  private void send(Place place, List<Row> added, List<Row> removed) {
    if (place.phase == null || place.hasEnded()) {
      return;
    }
    Feed feed = place.feed;
    long bytes = bytes(added) + bytes(removed);
    if (bytes > RowBacklog.MAX_FOR_ONE || !backlog.hasRoom(feed.follower, (int) bytes)) {
      end(place, "");
    } else {
      updates.add(
          feed.follower,
          new FeedUpdate(feed.id, place.slot, place.ticket, place.phase, added, removed, ""),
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

  private void end(Place place, String otherType) {
    if (!place.hasEnded()) {
      followed.remove(place);
      unwatch();
      updates.add(
          place.feed.follower,
          new FeedUpdate(
              place.feed.id,
              place.slot,
              place.ticket,
              Phase.ENDED,
              List.of(),
              List.of(),
              otherType),
          1);
    }
  }

  private void drop(Feed feed) {
    feed.hasEnded = true;
    Map<Long, Feed> ofFollower = requireNonNull(byFollower.get(feed.follower));
    ofFollower.remove(feed.id);
    if (ofFollower.isEmpty()) {
      byFollower.remove(feed.follower);
    }
    if (ended.isEmpty()) {
      host.execute(this::clearSome);
    }
    ended.add(feed);
  }

  private void clearSome() {
    if (!followed.removeSome(ended.getFirst(), CLEARED_PER_STEP)) {
      ended.remove();
    }
    unwatch();
    if (!ended.isEmpty()) {
      host.execute(this::clearSome);
    }
  }

  private void unwatch() {
    List<Place> gone = followed.takeUnfollowed();
    if (!gone.isEmpty()) {
      queue
          .subscriptions()
          .run(
              0,
              store -> {
                gone.forEach(place -> store.watch(place.feed.shard, place.key, false));
                return gone;
              },
              _ -> {},
              () -> {});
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
