package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Loss;
import dev.troupe.state.crdt.Outline;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.Supply;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies shards back from the stale store that was set aside. That is only for those on record as a
 * {@link Loss}, of which nobody has anything better.
 */
public final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
  private static final long MEMORY_BYTES = 4 << 20;

  private final Host<?> host;
  private final Storage storage;
  private final StoreQueue queue;
  private boolean busy;

  /** Used only off the protocol's thread, by one piece of work at a time. */
  private @Nullable FactStore stale;

  /** It opens nothing until a shard is asked for. */
  public Salvage(Host<?> host, Storage storage, StoreQueue queue) {
    this.host = host;
    this.storage = storage;
    this.queue = queue;
  }

  /** Unless it is busy, copies a shard and runs {@code done}. If the disk fails, ask again. */
  void copy(int shard, Runnable done) {
    if (!busy) {
      busy = true;
      copyMore(
          shard,
          isCopied -> {
            busy = false;
            if (isCopied) {
              done.run();
            }
          });
    }
  }

  /** Closes the stale store, if it is open. */
  void end() {
    if (!busy && stale != null) {
      stale = null;
      busy = true;
      host.offload(
          () -> {
            storage.closeStale();
            return false;
          },
          _ -> busy = false,
          _ -> busy = false);
    }
  }

  private void copyMore(int shard, Consumer<Boolean> ended) {
    queue
        .repair()
        .run(
            1,
            store -> Outline.decode(store.causalContext(shard).outline()),
            outline ->
                host.offload(
                    () -> supply(shard, outline),
                    supply ->
                        supply.ifPresentOrElse(
                            some -> merge(some, ended), () -> ended.accept(true)),
                    failure -> {
                      throw new IllegalStateException("Reading a stale store broke", failure);
                    }),
            () -> ended.accept(false));
  }

  /** Empty if there is nothing to be had. */
  private Optional<Supply> supply(int shard, Outline outline) {
    try {
      if (stale == null) {
        var cells = new Cells(Math.min(MEMORY_BYTES, storage.memoryBytes()));
        stale = new FactStore(storage.openStale(), cells, 0);
      }
      return Optional.of(stale.supply(shard, outline, AntiEntropyClient.LEAST_WEIGHT_PER_PULL));
    } catch (StorageException failure) {
      stale = null;
      LOG.error("Shard {} goes on without its stale copy: {}", shard, failure.getMessage());
      return Optional.empty();
    }
  }

  private void merge(Supply supply, Consumer<Boolean> ended) {
    queue
        .repair()
        .change(
            supply.facts().weight(),
            store -> store.merge(supply.facts()),
            _ -> {
              if (supply.complete()) {
                ended.accept(true);
              } else {
                copyMore(supply.facts().shard(), ended);
              }
            },
            () -> ended.accept(false));
  }
}
