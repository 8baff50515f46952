package dev.troupe.state.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.store.FactStore;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * The kept folders have no shard that was handed over, and no log that was shortened often. Today's
 * store still writes those as format 3 did, so it stands in here.
 */
class OldStoreTest {
  private static final int SHARDS = 3;
  private static final int DOTS = 400;

  @Test
  void itReadsTheFactsThatTheStoreHad() {
    for (int seed = 0; seed < 100; seed++) {
      var disk = new MemoryStorage();
      FactStore original =
          churn(new FactStore(disk, new Cells(4_096), seed), new SplittableRandom(seed));

      var old = new OldStore(disk);
      var copy = new FactStore(new MemoryStorage(), new Cells(1 << 16), seed);
      old.forEachRow((row, shard) -> copy.merge(new Delta(shard, List.of(row), Bytes.EMPTY)));
      old.seen()
          .forEach(
              (shard, seen) ->
                  copy.merge(
                      new Delta(
                          shard, List.of(), copy.causalContext(shard).unseenAmong(seen).encode())));
      copy.commit();

      assertThat(copy.hashes()).as("seed " + seed).isEqualTo(original.hashes());
      for (int shard = 0; shard < SHARDS; shard++) {
        assertThat(rowsOf(copy, shard)).as("seed " + seed).isEqualTo(rowsOf(original, shard));
      }
    }
  }

  private static FactStore churn(FactStore store, SplittableRandom random) {
    for (int steps = random.nextInt(1_000); steps > 0; steps--) {
      int shard = random.nextInt(SHARDS);
      int counter = random.nextInt(DOTS);
      int choice = random.nextInt(200);
      if (choice == 0) {
        store.forget(List.of(shard), random.nextInt(20));
      } else if (choice < 70) {
        store.merge(new Delta(shard, List.of(), Dots.range(2, counter, counter + 3).encode()));
      } else {
        Bytes place = Places.child(Places.root("set<Byte>"), new byte[] {(byte) (counter % 90)});
        var row = new Row("key" + shard, place, 2, counter, Bytes.EMPTY);
        store.merge(new Delta(shard, List.of(row), Bytes.EMPTY));
      }
      store.commit();
      store.settle();
      store.commit();
    }
    return store;
  }

  /** Whether a row is displaced depends on what a replica has had before, and is no fact. */
  private static Set<Row> rowsOf(FactStore store, int shard) {
    var slice = store.rows().within(shard, "key" + shard, Bytes.EMPTY, Bytes.EMPTY, DOTS, true);
    return slice.rows().stream().map(Row::asWritten).collect(Collectors.toSet());
  }
}
