package dev.troupe.topics.wire;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.topics.Key;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's open links. Thread-safe. */
public final class TopicLinks {
  private static final long TO_ANNOUNCE_A_DRAIN = Duration.ofSeconds(5).toNanos();
  private final DeliveryEngine engine;
  private final Codec codec;
  private final Map<NodeId, Link> byNode = new ConcurrentHashMap<>();
  private final Supplier<Optional<View>> view;
  private final AtomicLong bytesPromised = new AtomicLong();
  private final OwnerSearches searches;
  private final LatestTime time;
  private final PeerClocks clocks;

  /** Until then this node has not recovered from a member's link that has ended or come back. */
  private volatile long recoversAt;

  /** The members whose links have ended, and have not come back. */
  private final Set<String> lost = ConcurrentHashMap.newKeySet();

  /** By name, the last start of each node whose link has ended during or after its drain. */
  private final Map<String, NodeId> drained = new ConcurrentHashMap<>();

  private volatile @Nullable Long drainingSince;

  public TopicLinks(
      DeliveryEngine engine,
      Codec codec,
      Supplier<Optional<View>> view,
      BooleanSupplier isReviving,
      long millisSince1970) {
    this.view = view;
    recoversAt = engine.nanoTime();
    this.engine = engine;
    searches = new OwnerSearches(engine, byNode.values(), isReviving);
    time = new LatestTime(engine, byNode.values(), millisSince1970);
    clocks = new PeerClocks(engine, byNode.values());
    this.codec = codec.register(TopicMessage.class, Key.class, Update.class);
  }

  /** Takes the topics' channel. Call it before the node goes on the network. */
  public void serve(Streams streams, Link.Listener listener) {
    byNode.put(engine.id(), new LocalLink(engine, listener));
    clocks.tellAgainAndAgain();
    streams.serve(
        Channel.TOPICS,
        stream -> {
          var link =
              new StreamLink(
                  stream, engine, codec, listener, bytesPromised, time, clocks, this::onEnded);
          clocks.tell(link); // Ahead of any request.
          if (lost.remove(link.node().name())) {
            recoversAt = engine.nanoTime() + Link.TO_RECOVER;
          }
          drained.remove(link.node().name(), link.node()); // It says so again if it still drains.
          byNode.put(link.node(), link);
          if (drainingSince != null) {
            engine.execute(() -> tellOfDrain(link));
          }
          searches.onOpened(link);
          time.onOpened(link);
          listener.onOpened(link);
          return link;
        });
  }

  private void onEnded(Link link) {
    if (link.isGivenUp()) {
      drained.put(link.node().name(), link.node());
    }
    if (view.get().filter(it -> it.members().containsKey(link.node().name())).isPresent()) {
      lost.add(link.node().name());
      recoversAt = engine.nanoTime() + Link.TO_RECOVER;
    }
    byNode.remove(link.node(), link);
  }

  /**
   * Whether all members are within reach, none has been away for {@link Link#TO_RECOVER}, and this
   * node knows of no process that is late to start or to subscribe.
   */
  public boolean areSettled() {
    return reachAllMembers(_ -> false)
        && engine.nanoTime() - recoversAt >= 0
        && !searches.isAnybodyLate();
  }

  /** Whether all members are within reach now, but for those that are {@code excused}. */
  public boolean reachAllMembers(Predicate<NodeId> excused) {
    return view.get().filter(it -> reachesAll(it, excused)).isPresent();
  }

  /** Whether the cluster has agreed that the topics of this kind are durable. */
  public boolean isDurable(String kind) {
    return view.get().filter(it -> it.logs().topicKinds().contains(kind)).isPresent();
  }

  private boolean reachesAll(View current, Predicate<NodeId> excused) {
    return current.members().values().stream()
        .filter(member -> !excused.test(member.id()))
        .allMatch(member -> to(member.id()) instanceof Link link && link.isOpen());
  }

  /** Whether that start of a node has left the cluster, or was draining when a link to it ended. */
  public boolean hasDrained(NodeId node) {
    return node.equals(drained.get(node.name()))
        || view.get().filter(it -> !it.members().containsKey(node.name())).isPresent();
  }

  /** Tells all nodes, now or once they are in reach, whether this one drains. */
  public void announceDrain(boolean isDraining) {
    drainingSince = isDraining ? engine.nanoTime() : null;
    nodes().stream().map(this::to).filter(Objects::nonNull).forEach(this::tellOfDrain);
  }

  /** One at a time, so that the last word on a link is the latest. */
  private synchronized void tellOfDrain(Link link) {
    link.send(new TopicMessage.Draining(drainingSince != null));
  }

  /** Whether all nodes in reach have heard of this one's drain, or have had the time to. */
  public boolean isDrainKnown() {
    return !(drainingSince instanceof Long since)
        || engine.nanoTime() - since >= TO_ANNOUNCE_A_DRAIN
        || byNode.values().stream()
            .allMatch(link -> !(link instanceof StreamLink other) || other.peerHasHeardOfDrain());
  }

  public LatestTime time() {
    return time;
  }

  public PeerClocks clocks() {
    return clocks;
  }

  public OwnerSearches searches() {
    return searches;
  }

  /**
   * The nodes within reach, perhaps this one, that may have subscribers of which no owner knows.
   */
  public List<NodeId> searchingNodes() {
    return byNode.values().stream()
        .filter(
            link ->
                link instanceof StreamLink other ? other.peerIsSearching() : searches.isAnyOpen())
        .map(Link::node)
        .sorted(Comparator.comparing(NodeId::name))
        .toList();
  }

  /** Null if that start of the node is out of reach. */
  public @Nullable Link to(NodeId node) {
    return byNode.get(node);
  }

  /** Whether more than one node within reach has not been heard for a second. */
  public boolean areSeveralSilent() {
    int silent = 0;
    for (Link link : byNode.values()) {
      if (link instanceof StreamLink other && other.isFallingSilent() && ++silent > 1) {
        return true;
      }
    }
    return false;
  }

  /** For how many nanoseconds even the promptest other node's frames may have been on their way. */
  public long unreadFromAll() {
    return byNode.values().stream()
        .filter(link -> link instanceof StreamLink && link.isOpen())
        .mapToLong(link -> ((StreamLink) link).unaccountedFor())
        .min()
        .orElse(0);
  }

  /** How many {@link #nodes} there are. */
  public int count() {
    return byNode.size();
  }

  /** The nodes within reach, this one included, in the order of their names. */
  public List<NodeId> nodes() {
    return byNode.keySet().stream().sorted(Comparator.comparing(NodeId::name)).toList();
  }
}
