package dev.troupe.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.memory.Cells;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L2616. A count of a large set reads only what has changed, and is right. */
class CountedStretchesTest {
  private static final int SHARD = 3;
  private static final Bytes ROOT = Places.root("set<Test>");

  private final FactStore store = new FactStore(new MemoryStorage().open(), new Cells(20_000), 0);
  private final List<Row> live = new ArrayList<>();
  private int counter;
  private int slices;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void itIsRightWhateverComesAndGoes(int seed) {
    var random = new Random(seed);
    for (int round = 0; round < 600; round++) {
      boolean grows = round / 100 % 2 == 0;
      for (int change = random.nextInt(8); change > 0; change--) {
        if (live.isEmpty() || random.nextInt(10) < (grows ? 9 : 2)) {
          add(random.nextInt(400));
        } else {
          remove(live.remove(random.nextInt(live.size())));
        }
      }
      if (round == 450) {
        store.forget(List.of(SHARD), Integer.MAX_VALUE);
        live.clear();
      }
      Bytes from = Places.after(placeOf(random.nextInt(20)));

      assertThat(count(from, random.nextInt(5) == 0 ? 1 + random.nextInt(40) : 16))
          .isEqualTo(
              PlaceCount.of(
                  store.rows().within(SHARD, "key", ROOT, from, 100_000, false).rows(), ROOT));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void itTakesOneSliceMoreForEachChange(int size) {
    for (int element = 0; element < size; element++) {
      add(2 * element);
    }
    Bytes from = Places.after(placeOf(0));
    assertThat(count(from, 64).places()).isEqualTo(size - 1);

    for (int change = 0; change < 200; change++) {
      add(size + 2 * change + 1);
      assertThat(count(from, 64).places()).isEqualTo(size + change);
      assertThat(slices).isLessThanOrEqualTo(3);
    }
  }

  private PlaceCount count(Bytes from, int limit) {
    PlaceCount all = PlaceCount.NONE;
    slices = 0;
    for (Bytes at = from; at.length() > 0; slices++) {
      Slice slice = store.rows().count(SHARD, "key", ROOT, at, limit);
      all = all.plus(slice.count());
      at = slice.next();
    }
    return all;
  }

  private void add(int element) {
    counter++;
    live.add(new Row("key", placeOf(element), 2 + 2 * (counter % 3), counter, Bytes.EMPTY));
    merge(new Delta(SHARD, List.of(live.getLast()), Bytes.EMPTY));
  }

  private void remove(Row row) {
    merge(new Delta(SHARD, List.of(), Dots.of(List.of(row)).encode()));
  }

  private void merge(Delta delta) {
    store.merge(delta);
    store.settle();
    store.commit();
  }

  private static Bytes placeOf(int element) {
    return Places.child(ROOT, ByteBuffer.allocate(Integer.BYTES).putInt(element).array());
  }
}
