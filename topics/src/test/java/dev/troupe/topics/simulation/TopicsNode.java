package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.log.Saved;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Subscribable;
import dev.troupe.topics.TopicKind;
import dev.troupe.topics.Topics;
import dev.troupe.topics.runtime.TopicsService;
import dev.troupe.topics.simulation.TopicName.Kind;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The topics of one start of a simulated node, with the kinds that the application declares. */
final class TopicsNode {
  static final Duration IDLE_TIMEOUT = Duration.ofMillis(300);

  private static final KeepAliveOptions OPTIONS =
      KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(1000, Duration.ofSeconds(1)));
  private static final Durability FOR_GOOD = Durability.DEFAULT.withBytes(Long.MAX_VALUE);

  final TopicsService service;
  final Topics<Post> news;
  private final WholeNode whole;
  private final EntityTopics<Room.Request, Post> rooms;
  private final EntityTopics<Room.Request, Post> carts;

  TopicsNode(TopicCluster cluster, WholeNode whole) {
    this.whole = whole;
    SimulatedNode node = whole.simulated();
    var processes = node.part(SimulatedProcesses.class);
    service =
        new TopicsService(
            processes.engine(),
            node.streams(),
            node::view,
            processes.remote().codec(),
            whole.resources(),
            () -> node.part(LogService.class),
            cluster.retention,
            cluster.simulation().random()::nextLong,
            () -> cluster.simulation().now() / 1_000_000);
    whole
        .cluster()
        .register(Room.Request.class, Forwarder.Request.class, ForwardedReader.Message.class);
    news =
        cluster.excuses.isDurable
            ? service.durableTopics(Kind.NEWS.name(), Post.class, FOR_GOOD)
            : service.topics(Kind.NEWS.name(), Post.class);
    rooms = declare(cluster, Kind.ROOM, OPTIONS);
    carts = declare(cluster, Kind.CART, OPTIONS.withIdleTimeout(IDLE_TIMEOUT));
    if (cluster.excuses.isDurable) {
      for (Kind kind : Kind.values()) {
        kind(kind).export(events -> cluster.archive.export(kind, events));
      }
    }
  }

  static TopicsNode of(SimulatedNode node) {
    return node.part(TopicsNode.class);
  }

  Processes processes() {
    return whole.processes();
  }

  /** A pid of any node, as it would be if it had been sent to this one. */
  <M> Pid<M> pidOf(Pid<M> pid) {
    return whole
        .simulated()
        .part(SimulatedProcesses.class)
        .remote()
        .pidOf(pid.node(), pid.number());
  }

  /** Only the rooms go on running, and so keep their topics. */
  void checkNothingIsLeft() {
    var left = service.counts();
    check(
        left.owned() == rooms.entities().localCount()
            && left.sealed() + left.relays() + left.subscribers() + left.submissions() == 0,
        "%s still has %s",
        whole,
        left);
  }

  TopicKind<Post> kind(Kind kind) {
    return switch (kind) {
      case NEWS -> news;
      case ROOM -> rooms;
      case CART -> carts;
    };
  }

  Subscribable<Post> topic(TopicName name) {
    return kind(name.kind()).get(name.id());
  }

  EntityTopic<Room.Request, Post> entityTopic(TopicName name) {
    return (name.kind() == Kind.ROOM ? rooms : carts).get(name.id());
  }

  /** The kept process of a topic of any kind, for moving it. */
  Kept<?> kept(TopicName name) {
    return whole.kept(name.kind().name(), name.id());
  }

  private EntityTopics<Room.Request, Post> declare(
      TopicCluster cluster, Kind kind, KeepAliveOptions options) {
    Function<Publisher<Post>, Behavior<Room.Request>> plain =
        it -> newRoom(cluster, kind, it, null);
    if (!cluster.excuses.isDurable) {
      return service.entityTopics(kind.name(), Post.class, plain, options);
    } else if (kind == Kind.CART) {
      return service.durableTopics(kind.name(), Post.class, plain, options, FOR_GOOD);
    }
    return service.durableTopics(
        kind.name(),
        Post.class,
        Long.class,
        0L,
        (count, it) -> newRoom(cluster, kind, it, count),
        options,
        FOR_GOOD);
  }

  private Behavior<Room.Request> newRoom(
      TopicCluster cluster, Kind kind, Publisher<Post> publisher, @Nullable Saved<Long> count) {
    return cluster.newRoom(
        whole.simulated(), new TopicName(kind, publisher.id()), publisher, count);
  }
}
