package dev.troupe.names;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A kind of process of which the cluster runs at most one per id. */
public interface KeepAlive<M> {
  /** The kind as it was declared. */
  String kind();

  /**
   * The process for an id. This starts nothing. Keeping the result saves a hash look-up per send.
   *
   * @throws IllegalArgumentException if the id is empty or longer than {@link Names#MAX_LENGTH}
   */
  Kept<M> get(String id);

  /** How many run on this node. */
  int localCount();

  /** The ids of up to {@code limit} that run on this node. It may visit every name held here. */
  CompletableFuture<List<String>> localIds(int limit);
}
