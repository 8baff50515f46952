package dev.troupe.state.read;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Follow;
import dev.troupe.state.message.StateMessage.Updates;
import dev.troupe.state.message.Update;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.peer.Outbox;
import dev.troupe.state.peer.Peers;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each mirror fed by one home, and moves it to another when that one ends or falls silent.
 */
public final class Mirrors {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);
  private static final Duration SILENCE = Duration.ofSeconds(1);

  private final Host<StateMessage> host;
  private final Peers peers;
  private final Outbox<Follow.Request> requests;
  private final Alarm check;
  private final Map<Mirror.Subject, Mirror> mirrors = new LinkedHashMap<>();
  private final Map<Long, Mirror> byFeed = new HashMap<>();
  private final Set<Mirror> unfed = new LinkedHashSet<>();
  private final Map<NodeId, Source> sources = new LinkedHashMap<>();
  private long lastFeed;

  private static final class Source {
    int feeds;
    long lastHeard;
  }

  /** Callers bound the number of followers. */
  public Mirrors(Host<StateMessage> host, Peers peers) {
    this.host = host;
    this.peers = peers;
    requests = new Outbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Follow(items)));
    check = new Alarm(host, BETWEEN_CHECKS, this::check);
  }

  /** How many places are mirrored. */
  public int size() {
    return mirrors.size();
  }

  /** Adds a follower of a place; as the node {@code replica} has it, if one is given. */
  public void follow(String key, Bytes scope, @Nullable String replica, Follower follower) {
    var subject = new Mirror.Subject(key, scope, replica);
    Mirror mirror = mirrors.computeIfAbsent(subject, Mirror::new);
    mirror.add(follower);
    if (mirror.followers.size() == 1) {
      attach(mirror);
    }
    check.set();
  }

  /** Undoes {@link #follow}. */
  public void unfollow(String key, Bytes scope, @Nullable String replica, Follower follower) {
    Mirror mirror = mirrors.get(new Mirror.Subject(key, scope, replica));
    if (mirror != null && mirror.followers.remove(follower) && mirror.followers.isEmpty()) {
      close(mirror);
    }
  }

  /** Takes in news from a home. */
  public void onUpdates(NodeId from, Updates news) {
    Source source = sources.get(from);
    if (source != null) {
      source.lastHeard = host.nanoTime();
    }
    for (Update update : news.updates()) {
      Mirror mirror = byFeed.get(update.feed());
      if (mirror == null) {
        continue;
      }
      if (update.phase() != Update.Phase.ENDED) {
        mirror.attempts = 0;
        mirror.apply(update, peers::shows);
      } else if (!update.otherType().isEmpty()) {
        close(mirror);
        mirror.followers.forEach(follower -> follower.onWrongType(update.otherType()));
      } else {
        detach(mirror);
        mirror.attempts++;
      }
    }
  }

  /** Shows its processes again. */
  public void onPeerUp() {
    mirrors.values().forEach(mirror -> mirror.refilter(peers::shows));
  }

  /** Hides its processes, and moves the mirrors that it fed. */
  public void onPeerDown(NodeId peer) {
    fedBy(peer).forEach(this::detach);
    requests.discard(peer);
    mirrors.values().forEach(mirror -> mirror.refilter(peers::shows));
  }

  private void check() {
    for (NodeId node : List.copyOf(sources.keySet())) {
      if (host.nanoTime() - requireNonNull(sources.get(node)).lastHeard > SILENCE.toNanos()) {
        leave(node);
      }
    }
    List.copyOf(unfed).forEach(this::attach);
    if (!mirrors.isEmpty()) {
      check.set();
    }
  }

  /** A mirror stays with a silent source if it has no other, as starting again would not help. */
  private void leave(NodeId silent) {
    peers.setLate(silent, true);
    requireNonNull(sources.get(silent)).lastHeard = host.nanoTime();
    for (Mirror mirror : fedBy(silent)) {
      List<NodeId> candidates = candidates(mirror);
      if (!candidates.equals(List.of(silent))) {
        detach(mirror);
        mirror.attempts = candidates.indexOf(silent) + 1;
      }
    }
  }

  private void attach(Mirror mirror) {
    List<NodeId> candidates = candidates(mirror);
    if (candidates.isEmpty()) {
      unfed.add(mirror);
      return;
    }
    NodeId node = candidates.get(mirror.attempts % candidates.size());
    Source source = sources.computeIfAbsent(node, _ -> new Source());
    if (source.feeds++ == 0) {
      source.lastHeard = host.nanoTime();
    }
    unfed.remove(mirror);
    mirror.source = node;
    mirror.feed = ++lastFeed;
    mirror.startLoading();
    byFeed.put(mirror.feed, mirror);
    Mirror.Subject subject = mirror.subject;
    requests.add(node, new Follow.Request(mirror.feed, true, subject.key(), subject.scope()), 1);
  }

  private void detach(Mirror mirror) {
    NodeId node = mirror.source;
    if (node != null) {
      mirror.source = null;
      byFeed.remove(mirror.feed);
      if (--requireNonNull(sources.get(node)).feeds == 0) {
        sources.remove(node);
      }
      requests.add(node, new Follow.Request(mirror.feed, false, "", Bytes.EMPTY), 1);
    }
    unfed.add(mirror);
  }

  private void close(Mirror mirror) {
    detach(mirror);
    unfed.remove(mirror);
    mirrors.remove(mirror.subject);
  }

  private List<Mirror> fedBy(NodeId node) {
    return mirrors.values().stream().filter(mirror -> node.equals(mirror.source)).toList();
  }

  private List<NodeId> candidates(Mirror mirror) {
    return peers.sources(mirror.subject.key(), mirror.subject.replica());
  }
}
