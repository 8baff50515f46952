package dev.troupe.names.keeping;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;

/**
 * The starts and stops of kept processes, on disk, for when the replicas' memory is gone.
 *
 * <p>Each is stamped with a fencing token of its name, and a process is kept if its newest start is
 * newer than its newest stop. So it does not matter in which order writes arrive, or how late.
 *
 * <p>Each stage ends within seconds, on any thread. That of a write completes normally only if the
 * write is durable.
 */
public interface EntityLedger {
  CompletionStage<?> addStarts(int shard, List<String> names, long stamp);

  CompletionStage<?> removeStart(int shard, String name, long stamp);

  /** Also waits until {@link #lastStop} will find it. It stays until a newer stop replaces it. */
  CompletionStage<?> addStop(int shard, String name, long stamp);

  /** The stamps of a name's starts. A recent one may be missing, and a removed one be there. */
  CompletionStage<List<Long>> starts(int shard, String name);

  /** Whether a start is there, and no removal of it has been acknowledged. */
  CompletionStage<Boolean> stillHasStart(int shard, String name, long stamp);

  /**
   * The stamp of a name's newest stop, or 0. It does not wait for the nodes that are {@code away}.
   */
  CompletionStage<Long> lastStop(int shard, String name, Set<String> away);

  /** The same, also if those are most of its homes. It is right only if no disk has been lost. */
  default CompletionStage<Long> lastStopAmongTheRest(int shard, String name, Set<String> away) {
    return lastStop(shard, name, away);
  }

  /** The names that have a start. */
  CompletionStage<List<String>> list(int shard);
}
