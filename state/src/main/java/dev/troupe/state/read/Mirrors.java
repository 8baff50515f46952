package dev.troupe.state.read;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Group;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.index.Index;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Follow;
import dev.troupe.state.message.StateMessage.Updates;
import dev.troupe.state.message.Update;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.peer.Outbox;
import dev.troupe.state.peer.Peers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps each mirror fed by one home, and moves it to another when that one ends or falls silent.
 * Only so many load at a time, so a node's death does not bury the other homes in requests. A
 * mirror leaves a silent home only when its turn comes, so a home that was merely busy loses few.
 */
public final class Mirrors {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);
  private static final Duration SILENCE = Duration.ofSeconds(1);
  private static final Duration BEFORE_TRYING_AGAIN = Duration.ofMillis(500);
  private static final int WINDOW = 2048;
  private static final int WINDOW_PER_SOURCE = 64;
  private static final int NO_SHARD_YET = -1;

  /** A cut takes or returns a hundred peers at once, and one pass over the mirrors serves many. */
  private static final Duration BEFORE_REFILTERING = Duration.ofMillis(50);

  private static final int REFILTERED_PER_STEP = 64;

  private static final class Source {
    final Index<Long, Mirror> feeds = new Index<>(mirror -> mirror.feed);
    long lastHeard;

    /** While it is silent: its mirrors that have yet to be moved. They stay if it speaks again. */
    final Deque<Mirror> leaving = new ArrayDeque<>(0);
  }

  private final Host<StateMessage> host;
  private final Peers peers;
  private final Outbox<Follow.Request> requests;
  private final Alarm check;
  private final Alarm nextTry;
  private final Alarm refilter;
  private final Index<Subject, Mirror> mirrors = new Index<>(mirror -> mirror.subject);
  private final Index<Subject, Mirror> ofProcesses = new Index<>(mirror -> mirror.subject);
  private final Deque<Mirror> unfiltered = new ArrayDeque<>();
  private final Map<NodeId, Source> sources = new LinkedHashMap<>();

  // A mirror is in at most one of these.
  private final LinkedHashSet<Mirror> due = new LinkedHashSet<>();
  private final Set<Mirror> unanswered = new HashSet<>();
  private final Set<Mirror> declined = new LinkedHashSet<>();
  private final Map<Integer, Set<Mirror>> withoutHomeByShard = new TreeMap<>();
  private final Deque<NodeId> silent = new ArrayDeque<>();
  private long lastFeed;

  /** Callers bound the number of followers. */
  public Mirrors(Host<StateMessage> host, Peers peers) {
    this.host = host;
    this.peers = peers;
    requests = new Outbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Follow(items)));
    check = new Alarm(host, BETWEEN_CHECKS, this::check);
    refilter = new Alarm(host, BEFORE_REFILTERING, this::refilter);
    nextTry = new Alarm(host, BEFORE_TRYING_AGAIN, () -> retry(declined));
  }

  /** How many places are mirrored. */
  public int size() {
    return mirrors.size();
  }

  /** Adds a follower. */
  public void follow(Follower follower) {
    Mirror mirror = mirrors.get(follower.subject());
    if (mirror == null) {
      mirror = new Mirror(follower.subject());
      mirrors.put(mirror);
      due.add(mirror);
      attachDue();
    }
    mirror.add(follower);
    if (isOutOfReach(mirror)) {
      follower.onOutOfReach();
    }
  }

  /** Undoes {@link #follow}. */
  public void unfollow(Follower follower) {
    Mirror mirror = mirrors.get(follower.subject());
    if (mirror != null && !mirror.remove(follower)) {
      close(mirror);
      attachDue();
    }
  }

  /** Takes in news from a home. */
  public void onUpdates(NodeId from, Updates news) {
    Source source = sources.get(from);
    if (source == null) {
      return;
    }
    source.lastHeard = host.nanoTime();
    source.leaving.clear();
    for (Update update : news.updates()) {
      Mirror mirror = source.feeds.get(update.feed());
      if (mirror != null) {
        apply(mirror, update);
      }
    }
    attachDue();
  }

  private void apply(Mirror mirror, Update update) {
    if (update.phase() != Update.Phase.ENDED) {
      unanswered.remove(mirror);
      mirror.attempts = 0;
      boolean wasKnown = mirror.mayHideRows();
      mirror.apply(update, peers::shows);
      if (!wasKnown && mirror.mayHideRows()) {
        ofProcesses.put(mirror);
      }
    } else if (!update.otherType().isEmpty()) {
      close(mirror);
      mirror.tell(follower -> follower.onWrongType(update.otherType()));
    } else {
      detach(mirror);
      (++mirror.attempts < Group.HOMES ? due : declined).add(mirror);
      nextTry.set();
    }
  }

  /** There may be a home for the mirrors that had none. */
  public void onView() {
    retryWithoutHome();
  }

  /** The same; and its processes are shown again. */
  public void onPeerUp() {
    retryWithoutHome();
    refilter.set();
  }

  /** Hides its processes, and moves the mirrors that it fed. */
  public void onPeerDown(NodeId peer) {
    for (Mirror mirror : fedBy(peer)) {
      detach(mirror);
      resume(mirror);
    }
    requests.discard(peer);
    refilter.set();
    attachDue();
  }

  private void refilter() {
    boolean isUnderWay = !unfiltered.isEmpty();
    unfiltered.clear();
    ofProcesses.values().forEach(unfiltered::add);
    if (!isUnderWay) {
      refilterSome();
    }
  }

  /** A few at a time, since repair and writes need this thread most just now. */
  private void refilterSome() {
    for (int i = 0; i < REFILTERED_PER_STEP && !unfiltered.isEmpty(); i++) {
      unfiltered.remove().refilter(peers::shows);
    }
    if (!unfiltered.isEmpty()) {
      host.execute(this::refilterSome);
    }
  }

  /** A node that is behind first handles what has arrived, or it would find every source silent. */
  private void check() {
    long now = host.nanoTime();
    host.execute(() -> leaveThoseSilentAt(now));
  }

  private void leaveThoseSilentAt(long time) {
    for (NodeId node : List.copyOf(sources.keySet())) {
      if (time - requireNonNull(sources.get(node)).lastHeard > SILENCE.toNanos()) {
        leave(node);
      }
    }
    attachDue();
    if (!sources.isEmpty()) {
      check.set();
    }
  }

  private void leave(NodeId node) {
    peers.setLate(node, true);
    Source source = requireNonNull(sources.get(node));
    source.lastHeard = host.nanoTime();
    unanswered.removeIf(mirror -> node.equals(mirror.source));
    if (source.leaving.isEmpty()) {
      source.leaving.addAll(fedBy(node));
      silent.remove(node);
      silent.add(node);
    }
  }

  /** A mirror stays with a silent source if it has no other, as starting again would not help. */
  private void moveNextFrom(NodeId node) {
    Source source = sources.get(node);
    Mirror mirror = source == null ? null : source.leaving.poll();
    if (mirror == null) {
      silent.remove(node);
    } else if (node.equals(mirror.source)) {
      List<NodeId> candidates = candidates(mirror);
      if (!candidates.equals(List.of(node))) {
        detach(mirror);
        mirror.attempts = candidates.indexOf(node) + 1;
        attachOrPark(mirror);
      }
    }
  }

  /** Followers that are seeing old rows come before those that have yet to see any. */
  private void resume(Mirror mirror) {
    if (mirror.hasSnapshot()) {
      due.addFirst(mirror);
    } else {
      due.addLast(mirror);
    }
  }

  /** Shard by shard, since a heal brings a hundred peers, and each is a home of only a few. */
  private void retryWithoutHome() {
    for (int shard : List.copyOf(withoutHomeByShard.keySet())) {
      if (shard == NO_SHARD_YET || !peers.homesInReach(shard).isEmpty()) {
        requireNonNull(withoutHomeByShard.remove(shard)).forEach(this::resume);
      }
    }
    attachDue();
  }

  private int shardOf(Mirror mirror) {
    return peers.hasJoined() ? peers.view().shardOf(mirror.subject.key()) : NO_SHARD_YET;
  }

  private void retry(Set<Mirror> waiting) {
    waiting.forEach(this::resume);
    waiting.clear();
    attachDue();
  }

  private void attachDue() {
    while (unanswered.size() < WINDOW + WINDOW_PER_SOURCE * sources.size()) {
      if (!silent.isEmpty()) {
        moveNextFrom(silent.getFirst());
      } else if (!due.isEmpty()) {
        attachOrPark(due.removeFirst());
      } else {
        return;
      }
    }
  }

  private void attachOrPark(Mirror mirror) {
    List<NodeId> candidates = candidates(mirror);
    if (candidates.isEmpty()) {
      withoutHomeByShard.computeIfAbsent(shardOf(mirror), _ -> new LinkedHashSet<>()).add(mirror);
      if (isOutOfReach(mirror)) {
        mirror.tell(Follower::onOutOfReach);
      }
    } else {
      attach(mirror, candidates.get(mirror.attempts % candidates.size()));
    }
  }

  private boolean isOutOfReach(Mirror mirror) {
    return mirror.source == null
        && !mirror.hasSnapshot()
        && peers.hasJoined()
        && candidates(mirror).isEmpty();
  }

  private void attach(Mirror mirror, NodeId node) {
    Source source = sources.computeIfAbsent(node, _ -> new Source());
    if (source.feeds.size() == 0) {
      source.lastHeard = host.nanoTime();
    }
    mirror.source = node;
    mirror.feed = ++lastFeed;
    mirror.startLoading();
    source.feeds.put(mirror);
    if (!peers.isLate(node)) {
      unanswered.add(mirror);
    }
    Subject subject = mirror.subject;
    requests.add(node, new Follow.Request(mirror.feed, true, subject.key(), subject.scope()), 1);
    check.set();
  }

  private void detach(Mirror mirror) {
    NodeId node = mirror.source;
    if (node != null) {
      mirror.source = null;
      unanswered.remove(mirror);
      Index<Long, Mirror> feeds = requireNonNull(sources.get(node)).feeds;
      feeds.remove(mirror.feed);
      if (feeds.size() == 0) {
        sources.remove(node);
      }
      requests.add(node, new Follow.Request(mirror.feed, false, "", Bytes.EMPTY), 1);
    }
  }

  private void close(Mirror mirror) {
    detach(mirror);
    due.remove(mirror);
    declined.remove(mirror);
    Set<Mirror> withoutHome = withoutHomeByShard.get(shardOf(mirror));
    if (withoutHome != null) {
      withoutHome.remove(mirror);
    }
    mirrors.remove(mirror.subject);
    ofProcesses.remove(mirror.subject);
  }

  private List<Mirror> fedBy(NodeId node) {
    Source source = sources.get(node);
    return source == null ? List.of() : source.feeds.values().toList();
  }

  private List<NodeId> candidates(Mirror mirror) {
    return peers.sources(mirror.subject.key(), mirror.subject.replica());
  }
}
