package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import java.util.concurrent.CompletableFuture;

/** The clients of one type of value, and what must hold of it. */
interface Workload {
  /** A node has started, and may subscribe. */
  default void onBoot(SimulatedNode node) {}

  /** Does something on a node. */
  void act(SimulatedNode node);

  /** Reads every replica of its keys; the result throws unless they are as they must be. */
  CompletableFuture<?> survey();
}
