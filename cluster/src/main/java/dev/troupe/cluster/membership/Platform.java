package dev.troupe.cluster.membership;

import java.time.InstantSource;
import java.util.Optional;

/**
 * What membership must know about the machine under one start of a node.
 *
 * @param stopped the incarnation that last noted in this data folder that it had stopped
 * @param clock the time of day, which is read only to number the first view after a restart of the
 *     cluster
 */
public record Platform(NodeLocation location, Optional<Long> stopped, InstantSource clock) {}
