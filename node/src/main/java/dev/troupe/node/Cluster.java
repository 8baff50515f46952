package dev.troupe.node;

import dev.troupe.cluster.view.View;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The cluster, as one node sees it. */
public interface Cluster {
  /** The members and their seats, as last agreed. Nothing before this node is ready. */
  Optional<View> view();

  /**
   * Declares that a node is gone for good, so that the cluster stops waiting for it. If it is in
   * fact still running on the other side of a cut, the promises no longer hold.
   *
   * @return completes once it is out of the view; fails if it is no member, or is in reach
   */
  CompletableFuture<Void> declareDown(String name);
}
