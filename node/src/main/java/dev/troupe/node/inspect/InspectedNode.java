package dev.troupe.node.inspect;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.stream.StreamStatistics;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.node.health.Health;
import dev.troupe.node.stall.Cause;
import dev.troupe.node.stall.QueueWatch;
import dev.troupe.process.spi.InspectedEngine;
import dev.troupe.state.service.StateService;
import dev.troupe.topics.runtime.TopicsService;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The parts of the node that is looked at.
 *
 * @param streams absent on a node that is on its own
 * @param certificateExpiry absent without TLS
 */
public record InspectedNode(
    InspectedEngine engine,
    Cluster cluster,
    Membership membership,
    StateService state,
    NamesService names,
    LogService log,
    TopicsService topics,
    Health health,
    ToLongFunction<Cause> stalls,
    Supplier<List<QueueWatch>> queues,
    Supplier<Phase> phase,
    Obstacles obstacles,
    BackupCheck backupCheck,
    Restoration restoration,
    Path dataFolder,
    ApplicationMeters meters,
    Optional<Supplier<StreamStatistics>> streams,
    Supplier<Optional<Instant>> certificateExpiry) {
  /** Where a node is in its life. */
  public enum Phase {
    STARTING,
    UP,
    /** Sick, and so without entities and clients for a while. */
    RESTING,
    /** Draining or stopping. */
    LEAVING
  }

  /** The names of its queues and event loops that have run nothing for seconds. */
  public List<String> frozen() {
    return queues.get().stream().filter(QueueWatch::isFrozen).map(QueueWatch::name).toList();
  }

  /** The node's name. */
  public String name() {
    return engine.id().name();
  }
}
