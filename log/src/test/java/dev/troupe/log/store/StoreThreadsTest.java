package dev.troupe.log.store;

import static dev.troupe.log.store.Histories.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All of the store's threads at once on real files, which the simulator cannot show. */
class StoreThreadsTest {
  private static final int STRIPES = 2;
  private static final int SHARDS = 4;
  private static final int NAMES = 400;

  /** By name, the last commit whose sync has begun, and the last whose sync has ended. */
  private final AtomicLongArray syncing = new AtomicLongArray(NAMES);

  private final AtomicLongArray synced = new AtomicLongArray(NAMES);
  private volatile boolean isOver;

  @Test
  void readsHaveAllThatWasSyncedAndNothingElseAndSoHasEachRestart(@TempDir Path folder)
      throws Exception {
    var storage = RocksStorage.forBulk(folder.resolve("logs"), OpenStore.SHORT_LIVED);
    try {
      for (int memoryBytes : new int[] {1 << 22, 1 << 16, 1 << 20, 1 << 18, 0}) {
        var store = new OpenStore(storage, STRIPES, memoryBytes, memoryBytes);
        for (int id = 0; id < NAMES; id++) {
          checkBlocks(store.stripe(id % STRIPES), id, synced.get(id));
        }
        runAllThreads(store, new SplittableRandom(memoryBytes));
      }
    } finally {
      storage.close();
    }
  }

  private void runAllThreads(OpenStore store, SplittableRandom random) throws Exception {
    isOver = false;
    List<Future<?>> others = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      for (int stripe = 0; stripe < STRIPES; stripe++) {
        int own = stripe;
        SplittableRandom ofStripe = random.split();
        others.add(threads.submit(() -> runStripe(store, own, ofStripe)));
      }
      SplittableRandom ofReader = random.split();
      others.add(threads.submit(() -> lookUp(store.syncedHeads(), ofReader)));
      try {
        write(store.heads(), random);
      } finally {
        isOver = true;
      }
    }
    for (Future<?> other : others) {
      other.get();
    }
  }

  /** It ends with changes that are never synced. */
  private void write(Heads heads, SplittableRandom random) {
    var last = new long[NAMES];
    Arrays.setAll(last, synced::get);
    for (int batch = 0; batch <= 150; batch++) {
      for (int i = 0; i < 60; i++) {
        int id = random.nextInt(1 + random.nextInt(NAMES));
        assertThat(heads.digestOf(id % SHARDS, name(id)).version().number()).isEqualTo(last[id]);
        heads.put(id % SHARDS, entry(name(id), ++last[id]));
      }
      var _ = heads.tidy(0);
      if (batch < 150) {
        copy(last, syncing);
        heads.commit();
        copy(last, synced);
      }
    }
  }

  private static void copy(long[] from, AtomicLongArray to) {
    for (int id = 0; id < NAMES; id++) {
      to.set(id, from[id]);
    }
  }

  private void lookUp(SyncedHeads heads, SplittableRandom random) {
    while (!isOver) {
      int id = random.nextInt(NAMES);
      long least = synced.get(id);
      checkEntry(id, heads.get(id % SHARDS, name(id)), least);
      Thread.yield();
    }
  }

  private void runStripe(OpenStore store, int stripe, SplittableRandom random) {
    Entries entries = store.stripe(stripe);
    while (!isOver) {
      int id = random.nextInt(NAMES / STRIPES) * STRIPES + stripe;
      long least = synced.get(id);
      entries.advance();
      if (random.nextInt(8) == 0) {
        List<SeatEntry> all = new ArrayList<>();
        entries.scan(id % SHARDS, Bytes.EMPTY, all::add);
        all.removeIf(it -> !it.name().equals(name(id)));
        checkEntry(id, all.isEmpty() ? entries.get(id % SHARDS, name(id)) : all.getFirst(), least);
        assertThat(all.size()).isGreaterThanOrEqualTo(Long.signum(least));
      } else {
        checkBlocks(entries, id, least);
      }
      entries.sealer().sealSome();
      List<Sealer.Pass> passes = entries.writeChanges().passes();
      if (!passes.isEmpty()) {
        store.syncRows();
        passes.forEach(Sealer.Pass::end);
      }
    }
  }

  private void checkEntry(int id, SeatEntry found, long least) {
    long number = found.head().version().number();
    assertThat(number).isBetween(least, syncing.get(id));
    if (number > 0) {
      assertThat(found).isEqualTo(entry(name(id), number));
    }
  }

  private void checkBlocks(Entries entries, int id, long least) {
    List<Block> blocks = Histories.read(entries, id % SHARDS, name(id));
    assertThat((long) blocks.size()).isBetween(least, syncing.get(id));
    assertThat(blocks).isEqualTo(Histories.blocksThrough(name(id), blocks.size()));
  }

  private static Bytes name(int id) {
    return Histories.name("room/" + id);
  }
}
