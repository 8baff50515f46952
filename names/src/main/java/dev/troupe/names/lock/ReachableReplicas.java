package dev.troupe.names.lock;

import dev.troupe.cluster.view.Group;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.process.NodeId;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of a shard's seats this node could ask at one moment. A set of seats is a bit for each
 * place in the group.
 */
public final class ReachableReplicas {
  /** The number of the view in which they have their seats. */
  public final long view;

  public final int majority;

  private final @Nullable NodeId[] nodes;
  private int reachable;
  private int responsive;
  private int own;

  ReachableReplicas(NamesRpc rpc, int shard, Predicate<NodeId> isResponsive) {
    Group group = rpc.view().group(shard);
    view = rpc.view().number();
    majority = group.majority();
    nodes = new NodeId[group.seats().size()];
    for (int place = 0; place < nodes.length; place++) {
      if (rpc.reachable(group.seats().get(place)) instanceof NodeId node) {
        nodes[place] = node;
        reachable |= 1 << place;
        responsive |= isResponsive.test(node) ? 1 << place : 0;
        own |= node.equals(rpc.self()) ? 1 << place : 0;
      }
    }
  }

  public int size() {
    return nodes.length;
  }

  /** The node at a place that is {@link #reachable}. */
  public NodeId at(int place) {
    return Objects.requireNonNull(nodes[place]);
  }

  /** The seats to which there is a stream. */
  public int reachable() {
    return reachable;
  }

  /** Those of them that have not gone silent. */
  public int responsive() {
    return responsive;
  }

  /** This node's seat, or 0. */
  public int own() {
    return own;
  }

  public boolean haveResponsiveMajority() {
    return Integer.bitCount(responsive) >= majority;
  }
}
