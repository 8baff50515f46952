package dev.troupe.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Durable values without an entity, one <em>record</em> for each id. Any node reads one in a single
 * round trip. A writer first gets a {@linkplain #promise promise}, which fences off all earlier
 * writers, and then commits. Writers that compete fail each other, so give each id one usual
 * writer, such as an entity for each {@linkplain #shardOf shard}. Thread-safe.
 *
 * <p>The calls of a node share messages and syncs. A future fails with {@link
 * java.util.concurrent.TimeoutException} if it has waited 5 s for its turn, or for its replicas,
 * which answer no read or promise after a loss of disks until an operator has accepted that. It
 * fails at once with {@link java.util.concurrent.RejectedExecutionException} if the node has {@link
 * #MAX_OPEN} calls of that sort open, and a commit also while the open ones take a 64th of the
 * heap. Reads and promises wait until the heap has room for their answers. Cancel a future, and
 * nothing more is sent for it.
 *
 * <p>An id has 1 to {@value dev.troupe.names.Names#MAX_LENGTH} characters. Any other is refused
 * with an {@link IllegalArgumentException}.
 *
 * @param <S> any type that a message may have
 */
public interface RecordStore<S> {
  /** The most bytes that an encoded record may take. */
  int MAX_BYTES = 4 << 20;

  /** The most reads that a node may have open, and apart from them the most writes. */
  int MAX_OPEN = 1 << 18;

  /** How many shards the ids are dealt out to. */
  int SHARDS = 512;

  /** From 0 to {@link #SHARDS} - 1. It never changes. A shard's ids have the same replicas. */
  int shardOf(String id);

  /**
   * Reads a majority of the record's replicas. That writes nothing, and disturbs no writer. Callers
   * that wait for one record share a read that began after they had called, and so its value.
   *
   * @return fails with {@link SavedStateException} if this version cannot read the record
   */
  CompletableFuture<RecordRead<S>> read(String id);

  /**
   * Has a majority refuse the commits of all earlier promises, and return the record. <b>Always
   * commit after it</b>, if only the value that it has found: until then, reads are {@linkplain
   * RecordRead.Unsettled unsettled}.
   *
   * @return fails with {@link SavedStateException} if this version cannot read the record
   */
  CompletableFuture<RecordPromise<S>> promise(String id);

  /**
   * The ids of a shard that have a record, in no particular order. It may also list one whose
   * commit has failed, or whose record was deleted; read it to be sure. An id whose deletion has
   * failed may be left out.
   */
  CompletableFuture<List<String>> ids(int shard);
}
