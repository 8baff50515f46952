package dev.troupe.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.memory.Cells;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D34. A store is opened with far less memory than its log was written for. */
class LessMemoryTest {
  private static final int SHARD = 3;
  private static final String KEY = "key";
  private static final Bytes ROOT = Places.root("set<Test>");
  private static final int LITTLE = 1 << 20;

  private int commitsLeft = Integer.MAX_VALUE;
  private final MemoryStorage disk =
      new MemoryStorage() {
        @Override
        public void commit(SortedMap<byte[], byte @Nullable []> changes) {
          if (commitsLeft-- == 0) {
            throw new StorageException("the power fails", false, null);
          }
          super.commit(changes);
        }
      };
  private Set<Row> written = Set.of();
  private long hash;

  /** Some rows displace earlier ones at their place, and some are removed. */
  @BeforeEach
  void writeWithMuchMemory() {
    var store = new FactStore(disk, new Cells(64 << 20), 1);
    var dotAllocator = new DotAllocator(1, false);
    var random = new Random(1);
    var made = new ArrayList<Row>();
    for (int i = 0; i < 20_000; i++) {
      Bytes place = Places.child(ROOT, ("" + random.nextInt(15_000)).getBytes());
      made.add(
          dotAllocator.row(KEY, place, dotAllocator.next(SHARD), Bytes.copyOf(new byte[1_000])));
      Row any = made.get(random.nextInt(made.size()));
      Bytes removed = i % 5 == 0 ? Dots.of(List.of(any)).encode() : Bytes.EMPTY;
      store.merge(new Delta(SHARD, List.of(made.getLast()), removed));
      if (i % 100 == 99) {
        store.commit();
      }
    }
    written = rows(store);
    hash = store.causalContext(SHARD).hash();
  }

  @Test
  void itKeepsLittleInMemoryAndLosesNothing() {
    var cells = new Cells(LITTLE);
    var store = new FactStore(disk, cells, 2);

    assertThat(cells.contentBytes()).isLessThan(6 * LITTLE);
    assertIsWhole(store);
    while (store.settle()) {
      store.commit();
    }
    store.commit();
    assertIsWhole(new FactStore(disk, new Cells(LITTLE), 3));
  }

  @Test
  void norDoesItIfItIsInterrupted() {
    commitsLeft = 3;
    assertThatThrownBy(() -> new FactStore(disk, new Cells(LITTLE), 2))
        .isInstanceOf(StorageException.class);

    assertIsWhole(new FactStore(disk, new Cells(64 << 20), 3));
    assertIsWhole(new FactStore(disk, new Cells(LITTLE), 4));
  }

  @Test
  void whatIsRemovedAfterwardsStaysAway() {
    var store = new FactStore(disk, new Cells(LITTLE), 2);
    store.merge(new Delta(SHARD, List.of(), store.causalContext(SHARD).live().encode()));
    store.commit();

    assertThat(rows(store)).isEmpty();
    assertThat(rows(new FactStore(disk, new Cells(LITTLE), 3))).isEmpty();
  }

  private void assertIsWhole(FactStore store) {
    assertThat(store.causalContext(SHARD).hash()).isEqualTo(hash);
    assertThat(rows(store).equals(written)).as("it has the rows that were written").isTrue();
  }

  private static Set<Row> rows(FactStore store) {
    var rows = new HashSet<Row>();
    Bytes from = Bytes.EMPTY;
    do {
      Slice slice = store.rows().stored(SHARD, KEY, ROOT, from, 10_000, false);
      rows.addAll(slice.rows());
      from = slice.next();
    } while (from.length() > 0);
    return rows;
  }
}
