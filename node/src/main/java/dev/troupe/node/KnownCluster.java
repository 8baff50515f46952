package dev.troupe.node;

import dev.troupe.cluster.view.View;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Joins what membership knows of the other nodes to what the streams do. */
final class KnownCluster implements Cluster {
  private final Admission admission;

  KnownCluster(Admission admission) { this.admission = admission; }

  @Override public Optional<View> view() { return admission.view(); }
  @Override public CompletableFuture<Void> declareDown(String name) { return admission.membership.declareDown(name); }
}
