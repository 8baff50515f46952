package dev.troupe.names.keeping;

import java.util.List;
import java.util.concurrent.CompletionStage;

/**
 * The names of all kept processes, on disk, for when the replicas' memory is gone. Each stage ends
 * within seconds, on any thread; a write's stage completes normally only if it is durable.
 */
public interface Ledger {
  CompletionStage<?> add(int shard, List<String> names);

  /** Undoes the adds that have reached the ledger's homes. One still on its way stays. */
  CompletionStage<?> remove(int shard, String name);

  /** What a majority of the ledger's homes say. */
  CompletionStage<Boolean> contains(int shard, String name);

  CompletionStage<List<String>> list(int shard);
}
