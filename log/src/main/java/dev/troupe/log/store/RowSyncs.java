package dev.troupe.log.store;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Syncs the rows of all stripes, and holds back the results that may rest on them.
 *
 * <p><b>Invariant:</b> a result is handed over only once each change of its shard's rows that it
 * may have seen is synced, or would be made again by a replay.
 */
final class RowSyncs {
  /** They share the disk with the journal, for which posts wait. */
  private static final Duration BETWEEN_SYNCS = Duration.ofMillis(4);

  /** What waits for one sync. */
  private record Round(BitSet shards, List<Job.Result> results, List<Sealer.Pass> passes) {
    Round() {
      this(new BitSet(), new ArrayList<>(), new ArrayList<>());
    }

    boolean isEmpty() {
      return shards.isEmpty() && passes.isEmpty();
    }

    boolean concerns(int shard) {
      return shard == StripeQueues.ANY_SHARD ? !shards.isEmpty() : shards.get(shard);
    }
  }

  private final Host<?> host;
  private final StoreThreads threads;
  private final Runnable onPassesEnded;
  private Round next = new Round();
  private Round syncing = new Round();
  private long lastBegan;
  private boolean isTimed;

  RowSyncs(Host<?> host, StoreThreads threads, Runnable onPassesEnded) {
    this.host = host;
    this.threads = threads;
    this.onPassesEnded = onPassesEnded;
    lastBegan = host.nanoTime() - BETWEEN_SYNCS.toNanos();
  }

  void onWritten(Entries.Written written) {
    next.shards().or(written.changedShards());
    next.passes().addAll(written.passes());
    syncSoon();
  }

  /** Call {@link #onWritten} first, for the job's own batch. */
  void handOver(int shard, Job.Result result) {
    if (next.concerns(shard)) {
      next.results().add(result);
    } else if (syncing.concerns(shard)) {
      syncing.results().add(result);
    } else {
      result.done().run();
    }
  }

  private void syncSoon() {
    if (!isTimed && syncing.isEmpty() && !next.isEmpty()) {
      isTimed = true;
      long left = lastBegan + BETWEEN_SYNCS.toNanos() - host.nanoTime();
      host.schedule(Duration.ofNanos(Math.max(0, left)), this::sync);
    }
  }

  private void sync() {
    isTimed = false;
    if (threads.store() == null || next.isEmpty()) {
      return;
    }
    lastBegan = host.nanoTime();
    syncing = next;
    next = new Round();
    List<Sealer.Pass> passes = syncing.passes();
    threads.run(
        store -> {
          store.syncRows();
          passes.forEach(Sealer.Pass::end);
          return passes;
        },
        _ -> onSynced());
  }

  private void onSynced() {
    Round synced = syncing;
    syncing = new Round();
    syncSoon();
    if (!synced.passes().isEmpty()) {
      onPassesEnded.run();
    }
    synced.results().forEach(result -> result.done().run());
  }

  void failAll() {
    List<Round> rounds = List.of(syncing, next);
    syncing = new Round();
    next = new Round();
    rounds.forEach(round -> round.results().forEach(result -> result.failed().run()));
  }
}
