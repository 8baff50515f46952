package dev.troupe.cluster.stream;

import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Map;

/**
 * A node's streams, counted since it started.
 *
 * @param open the traffic of each stream that is open
 * @param detoured the names of the peers that are reached through another node
 * @param total the traffic of all streams, ended ones too
 * @param backlogBytes what waits to be acknowledged, over all streams
 * @param endings how many streams ended, for each cause that has occurred
 * @param resumptions how often a stream moved to another connection
 * @param turnedAway how many connections were refused in this protocol's handshake
 */
public record StreamStatistics(
    Map<NodeId, StreamTraffic> open,
    List<String> detoured,
    StreamTraffic total,
    long backlogBytes,
    Map<StreamEnding.Cause, Long> endings,
    long resumptions,
    long turnedAway) {}
