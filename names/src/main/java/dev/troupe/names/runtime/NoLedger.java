package dev.troupe.names.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.names.keeping.Ledger;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** For a node with no cluster and no data folder, after which there is nothing to start again. */
final class NoLedger implements Ledger {
  @Override
  public CompletionStage<?> add(int shard, List<String> names) {
    return completedFuture(true);
  }

  @Override
  public CompletionStage<?> remove(int shard, String name) {
    return completedFuture(true);
  }

  @Override
  public CompletionStage<Boolean> contains(int shard, String name) {
    return completedFuture(false);
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    return completedFuture(List.of());
  }
}
