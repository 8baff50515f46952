package dev.troupe.state.read;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Group;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.FeedUpdate;
import dev.troupe.state.message.FeedUpdate.Phase;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Follow;
import dev.troupe.state.message.StateMessage.Follow.Action;
import dev.troupe.state.message.StateMessage.Follow.Request;
import dev.troupe.state.message.StateMessage.Updates;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the mirrors of each shard fed by one home, and moves them to another when that one ends or
 * falls silent. Only so many load at a time, so a node's death does not bury the other homes in
 * requests. A shard leaves a silent home only when its turn comes, so a home that was merely busy
 * loses few.
 *
 * <p>Invariant: the loss of a home takes a step for its shards, and none for all their mirrors.
 */
public final class Mirrors {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);
  private static final Duration BEFORE_TRYING_AGAIN = Duration.ofMillis(500);
  private static final int WINDOW = 2048;
  private static final int WINDOW_PER_SOURCE = 64;
  private static final int MIRRORS_PER_STEP = 1024;

  /** A cut takes or returns a hundred peers at once, and one pass over the mirrors serves many. */
  private static final Duration BEFORE_REFILTERING = Duration.ofMillis(50);

  private static final class Source {
    final Map<Long, ShardMirrors> feeds = new LinkedHashMap<>();
    long lastHeard;

    /** While it is silent: its shards that have yet to be moved. They stay if it speaks again. */
    final Set<ShardMirrors> leaving = new HashSet<>();
  }

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final BatchingOutbox<Request> requests;
  private final Confirmations confirmations;
  private final OnDemandTimer check;
  private final OnDemandTimer nextTry;
  private final OnDemandTimer refilter;
  private final Map<ShardMirrors.Name, ShardMirrors> shards = new LinkedHashMap<>();
  private final Map<NodeId, Source> sources = new LinkedHashMap<>();
  private final LinkedHashSet<ShardMirrors> unfiltered = new LinkedHashSet<>();

  /** They came before the first view, which tells the number of shards. */
  private final Set<Follower> early = new LinkedHashSet<>();

  // A shard is in at most one of these.
  private final LinkedHashSet<ShardMirrors> due = new LinkedHashSet<>();
  private final Set<ShardMirrors> declined = new LinkedHashSet<>();
  private final Set<ShardMirrors> withoutHome = new LinkedHashSet<>();

  /** The mirrors for which their home had no room. */
  private final List<Mirror> crowdedOut = new ArrayList<>();

  private boolean isAskingDue;
  private long lastTicket;
  private int size;
  private int unanswered;

  /** Callers bound the number of followers and of confirmations. */
  public Mirrors(Host<StateMessage> host, StatePeers peers) {
    this.host = host;
    this.peers = peers;
    requests =
        new BatchingOutbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Follow(items)));
    confirmations = new Confirmations(host);
    check = new OnDemandTimer(host, BETWEEN_CHECKS, this::check);
    refilter = new OnDemandTimer(host, BEFORE_REFILTERING, this::refilter);
    nextTry = new OnDemandTimer(host, BEFORE_TRYING_AGAIN, this::tryAgain);
  }

  /** How many places are mirrored. */
  public int size() {
    return size;
  }

  /** Adds a follower. */
  public void follow(Follower follower) {
    if (!peers.hasJoined()) {
      early.add(follower);
      return;
    }
    MirrorSubject subject = follower.subject();
    ShardMirrors shard = shards.computeIfAbsent(nameOf(subject), ShardMirrors::new);
    Mirror mirror = shard.get(subject);
    if (mirror == null) {
      mirror = shard.add(subject);
      size++;
      askSoon(shard, mirror);
    }
    mirror.add(follower);
    if (!mirror.hasSnapshot() && withoutHome.contains(shard)) {
      follower.onOutOfReach();
    }
  }

  /** Undoes {@link #follow}. */
  public void unfollow(Follower follower) {
    early.remove(follower);
    MirrorSubject subject = follower.subject();
    if (shardOf(subject) instanceof ShardMirrors shard
        && shard.get(subject) instanceof Mirror mirror
        && !mirror.remove(follower)) {
      close(shard, mirror);
    }
  }

  /**
   * Says "true" once the followers of a subject have been told all that a home had at some time
   * after this call, or "false" if that takes as long as a read may.
   */
  public void confirm(MirrorSubject subject, Consumer<Boolean> done) {
    if (shardOf(subject) instanceof ShardMirrors shard
        && shard.get(subject) instanceof Mirror mirror) {
      confirmations.add(mirror, lastTicket, done);
      askSoon(shard, mirror);
    } else {
      done.accept(false);
    }
  }

  private @Nullable ShardMirrors shardOf(MirrorSubject subject) {
    return peers.hasJoined() ? shards.get(nameOf(subject)) : null;
  }

  private ShardMirrors.Name nameOf(MirrorSubject subject) {
    return new ShardMirrors.Name(peers.view().shardOf(subject.key()), subject.replica());
  }

  /** Takes in news from a home. */
  public void onUpdates(NodeId from, Updates news) {
    Source source = sources.get(from);
    if (source == null) {
      return;
    }
    source.lastHeard = host.nanoTime();
    source.leaving.clear();
    for (FeedUpdate update : news.updates()) {
      if (source.feeds.get(update.feed()) instanceof ShardMirrors shard) {
        apply(shard, update);
      }
    }
    askSoon();
  }

  private void apply(ShardMirrors shard, FeedUpdate update) {
    if (update.phase() == Phase.FEED_ENDED) {
      detach(shard);
      due.remove(shard);
      (++shard.attempts < Group.HOMES ? due : declined).add(shard);
      nextTry.set();
    } else if (shard.at(update.slot()) instanceof Mirror mirror
        && mirror.ticket > shard.feed
        && update.ticket() >= mirror.ticket) {
      shard.attempts = 0;
      unanswered += shard.setUnanswered(mirror, false);
      apply(shard, mirror, update);
    }
  }

  private void apply(ShardMirrors shard, Mirror mirror, FeedUpdate update) {
    if (update.phase() != Phase.ENDED) {
      mirror.apply(update, peers::shows);
      if (update.phase() == Phase.CURRENT) {
        confirmations.onCurrent(mirror, update.ticket());
      }
    } else if (!update.otherType().isEmpty()) {
      mirror.tell(follower -> follower.onWrongType(update.otherType()));
      close(shard, mirror);
    } else if (mirror.isLoading()) {
      mirror.ticket = 0;
      crowdedOut.add(mirror);
      nextTry.set();
    } else {
      mirror.ticket = 0;
      askSoon(shard, mirror);
    }
  }

  /** There may be a home for the shards that had none. */
  public void onView() {
    List<Follower> waited = List.copyOf(early);
    early.clear();
    waited.forEach(this::follow);
    retryWithoutHome();
  }

  /** The same; and its processes are shown again. */
  public void onPeerUp() {
    retryWithoutHome();
    refilter.set();
  }

  /** Hides its processes, and moves the shards that it fed. */
  public void onPeerDown(NodeId peer) {
    if (sources.get(peer) instanceof Source source) {
      for (ShardMirrors shard : List.copyOf(source.feeds.values())) {
        detach(shard);
        resume(shard);
      }
    }
    requests.discard(peer);
    refilter.set();
  }

  private void refilter() {
    boolean isUnderWay = !unfiltered.isEmpty();
    unfiltered.addAll(shards.values());
    if (!isUnderWay) {
      refilterNext();
    }
  }

  /** A few at a time, since repair and writes need this thread most just now. */
  private void refilterNext() {
    for (int left = MIRRORS_PER_STEP; left > 0 && !unfiltered.isEmpty(); ) {
      left -= unfiltered.getFirst().size();
      unfiltered.removeFirst().all().forEach(mirror -> mirror.refilter(peers::shows));
    }
    if (!unfiltered.isEmpty()) {
      host.execute(this::refilterNext);
    }
  }

  /** A node that is behind first handles what has arrived, or it would find every source silent. */
  private void check() {
    long now = host.nanoTime();
    host.execute(() -> leaveThoseSilentAt(now));
  }

  private void leaveThoseSilentAt(long time) {
    sources.forEach(
        (node, source) -> {
          if (time - source.lastHeard > StateTiming.FEED_SILENCE.toNanos()) {
            leave(node, source);
          }
        });
    if (!sources.isEmpty()) {
      check.set();
    }
  }

  private void leave(NodeId node, Source source) {
    peers.setLate(node, true);
    source.lastHeard = host.nanoTime();
    for (ShardMirrors shard : source.feeds.values()) {
      unanswered -= shard.forgetUnanswered();
      source.leaving.add(shard);
      resume(shard);
    }
  }

  /** Its followers are seeing old rows, so it comes before those that have only new ones. */
  private void resume(ShardMirrors shard) {
    due.addFirst(shard);
    askSoon();
  }

  private void retryWithoutHome() {
    for (ShardMirrors shard : List.copyOf(withoutHome)) {
      if (!candidates(shard).isEmpty()) {
        withoutHome.remove(shard);
        resume(shard);
      }
    }
  }

  private void tryAgain() {
    declined.forEach(this::resume);
    declined.clear();
    for (Mirror mirror : crowdedOut) {
      if (shardOf(mirror.subject) instanceof ShardMirrors shard
          && shard.get(mirror.subject) == mirror) {
        askSoon(shard, mirror);
      }
    }
    crowdedOut.clear();
  }

  private void askSoon(ShardMirrors shard, Mirror mirror) {
    shard.setDue(mirror);
    if (!declined.contains(shard) && !withoutHome.contains(shard)) {
      due.add(shard);
      askSoon();
    }
  }

  /** After the steps that are waiting, whose confirmations a start then answers too. */
  private void askSoon() {
    if (!isAskingDue && !due.isEmpty() && hasRoom()) {
      isAskingDue = true;
      host.execute(this::askDue);
    }
  }

  private boolean hasRoom() {
    return unanswered < WINDOW + WINDOW_PER_SOURCE * sources.size();
  }

  private void askDue() {
    for (int left = MIRRORS_PER_STEP; left > 0 && !due.isEmpty() && hasRoom(); left--) {
      ShardMirrors shard = due.getFirst();
      if (!(sourceFor(shard) instanceof NodeId source)) {
        park(due.removeFirst());
        left -= shard.size();
      } else if (shard.takeDue() instanceof Mirror mirror) {
        ask(source, shard, mirror);
      } else if (due.removeFirst().hasDue()) {
        due.add(shard);
      }
    }
    isAskingDue = false;
    askSoon();
  }

  /** A shard stays with a silent source if it has no other, as starting again would not help. */
  private @Nullable NodeId sourceFor(ShardMirrors shard) {
    if (shard.source instanceof NodeId node
        && requireNonNull(sources.get(node)).leaving.remove(shard)
        && !candidates(shard).equals(List.of(node))) {
      detach(shard);
      shard.attempts = candidates(shard).indexOf(node) + 1;
    }
    if (shard.source == null) {
      List<NodeId> candidates = candidates(shard);
      if (!candidates.isEmpty()) {
        attach(shard, candidates.get(shard.attempts % candidates.size()));
      }
    }
    return shard.source;
  }

  private void park(ShardMirrors shard) {
    withoutHome.add(shard);
    shard
        .all()
        .filter(mirror -> !mirror.hasSnapshot())
        .forEach(mirror -> mirror.tell(Follower::onOutOfReach));
  }

  private void ask(NodeId source, ShardMirrors shard, Mirror mirror) {
    unanswered += shard.setUnanswered(mirror, !peers.isLate(source));
    if (mirror.ticket > shard.feed) {
      requests.add(source, new Request(Action.CONFIRM, shard.feed, mirror.slot, ++lastTicket), 1);
      return;
    }
    mirror.ticket = ++lastTicket;
    mirror.startLoading();
    MirrorSubject place = mirror.subject;
    requests.add(
        source,
        new Request(Action.START, shard.feed, mirror.slot, lastTicket, place.key(), place.scope()),
        1);
  }

  private void attach(ShardMirrors shard, NodeId node) {
    Source source = sources.computeIfAbsent(node, _ -> new Source());
    if (source.feeds.isEmpty()) {
      source.lastHeard = host.nanoTime();
    }
    shard.source = node;
    shard.feed = ++lastTicket;
    shard.setAllDue();
    source.feeds.put(shard.feed, shard);
    check.set();
  }

  private void detach(ShardMirrors shard) {
    if (shard.source instanceof NodeId node) {
      shard.source = null;
      unanswered -= shard.forgetUnanswered();
      Source source = requireNonNull(sources.get(node));
      source.feeds.remove(shard.feed);
      source.leaving.remove(shard);
      if (source.feeds.isEmpty()) {
        sources.remove(node);
      }
      requests.add(node, new Request(Action.END_FEED, shard.feed, 0, 0), 1);
    }
  }

  private void close(ShardMirrors shard, Mirror mirror) {
    unanswered += shard.setUnanswered(mirror, false);
    confirmations.onClosed(mirror);
    shard.remove(mirror);
    size--;
    if (shard.size() == 0) {
      detach(shard);
      shards.remove(shard.name);
      due.remove(shard);
      declined.remove(shard);
      withoutHome.remove(shard);
    } else if (shard.source instanceof NodeId source && mirror.ticket > shard.feed) {
      requests.add(source, new Request(Action.STOP, shard.feed, mirror.slot, 0), 1);
    }
  }

  private List<NodeId> candidates(ShardMirrors shard) {
    return peers.sources(shard.name.shard(), shard.name.replica());
  }
}
