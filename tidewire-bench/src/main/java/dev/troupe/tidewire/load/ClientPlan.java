package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.WorkloadFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * How one client process takes part in a run through sockets.
 *
 * @param index it has the users that start on the node with this number
 * @param gateways of every node, in order
 * @param results shared with all other processes of the run
 * @param reconnects how often all clients reconnect at once before the warm-up
 * @param awaitsNodes false for a peer's servers, which take no part in the run's barriers
 */
public record ClientPlan(
    WorkloadFile file,
    int index,
    List<URI> gateways,
    Path results,
    int reconnects,
    boolean awaitsNodes) {}
