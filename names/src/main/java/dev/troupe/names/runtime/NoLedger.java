package dev.troupe.names.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.names.keeping.EntityLedger;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;

/** For a node with no cluster and no data folder, after which there is nothing to start again. */
final class NoLedger implements EntityLedger {
  @Override
  public CompletionStage<?> addStarts(int shard, List<String> names, long stamp) {
    return completedFuture(true);
  }

  @Override
  public CompletionStage<?> removeStart(int shard, String name, long stamp) {
    return completedFuture(true);
  }

  @Override
  public CompletionStage<?> addStop(int shard, String name, long stamp) {
    return completedFuture(true);
  }

  @Override
  public CompletionStage<List<Long>> starts(int shard, String name) {
    return completedFuture(List.of());
  }

  @Override
  public CompletionStage<Boolean> stillHasStart(int shard, String name, long stamp) {
    return completedFuture(false);
  }

  @Override
  public CompletionStage<Long> lastStop(int shard, String name, Set<String> away) {
    return completedFuture(0L);
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    return completedFuture(List.of());
  }
}
