package dev.troupe.node;

import dev.troupe.cluster.view.View;
import java.util.Optional;

/** The cluster, as one node sees it. */
public interface Cluster {
  /** The members and their seats, as last agreed. Nothing before this node is ready. */
  Optional<View> view();

  /**
   * Declares that a node is gone for good, so that the cluster stops waiting for it. If it is in
   * fact still running on the other side of a cut, the promises no longer hold.
   */
  void declareDown(String name);
}
