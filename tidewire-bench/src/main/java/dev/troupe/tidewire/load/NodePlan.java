package dev.troupe.tidewire.load;

import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.WorkloadFile;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one node takes part in a run.
 *
 * @param addresses {@code host:port} of every node, in order
 * @param start when the warm-up begins; null for as soon as all nodes are set up. If it has passed,
 *     this is a node that restarts or joins.
 * @param certificates a folder from {@link Certificates#make}
 * @param oneClock whether all nodes run on one machine
 * @param collect bring all result files to one node at the end
 * @param gateway null unless the clients are in processes of their own
 */
public record NodePlan(
    WorkloadFile file,
    int index,
    List<String> addresses,
    @Nullable Instant start,
    Path certificates,
    Path data,
    Path results,
    boolean oneClock,
    boolean collect,
    @Nullable Listening gateway) {
  /** Where and how the node's gateway listens. */
  public record Listening(Tokens tokens, InetSocketAddress address, Limits limits) {}

  /** Checks the index and the addresses against the workload. */
  public NodePlan {
    Workload workload = file.workload();
    if (addresses.size() != workload.nodesEver() || index < 0 || index >= addresses.size()) {
      throw new IllegalArgumentException(
          "The workload has %d nodes, with those that join. Give as many addresses, not %d, and an index below that, not %d"
              .formatted(workload.nodesEver(), addresses.size(), index));
    }
  }
}
