package dev.troupe.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import dev.troupe.state.memory.Cells;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fences in one store, whose rows are all in the table or all in memory. */
class FencesTest {
  private static final int SHARD = 3;
  private static final int MUCH_MEMORY = 1 << 24;
  private static final String KEY = "rooms";
  private static final Bytes ROOT = Places.root("set<String>");
  private static final Stamp ADA = Stamp.of("ada", 1);
  private static final Stamp BOB = Stamp.of("bob", 1);

  private final MemoryStorage disk = new MemoryStorage();
  private final DotAllocator dotAllocator = new DotAllocator(1, false);
  private int commitsLeft = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(ints = {0, MUCH_MEMORY})
  void entitiesThatAddOneElementInTurnKeepOneRowEach(int memory) {
    FactStore store = open(memory);
    for (int i = 0; i < 20; i++) {
      var displaced = new Dots();
      store.merge(delta(add("hall", i % 2 == 0 ? ADA : BOB)), displaced);
      store.commit();
      store.merge(new Delta(SHARD, List.of(), displaced.encode()));
      store.commit();
    }
    assertThat(stamps(store)).containsExactlyInAnyOrder(ADA, BOB);

    store.merge(delta(fence(BOB)));
    store.commit();

    assertThat(stamps(store)).containsExactly(ADA);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashBetweenARowsArrivalAndItsRemovalLeavesNoCoveredRow(boolean fenceComesLast) {
    FactStore store = open(0);
    List<Row> rows = List.of(add("hall", ADA), fence(ADA));
    store.merge(delta(fenceComesLast ? rows.getFirst() : rows.getLast()));
    store.commit();
    store.merge(delta(fenceComesLast ? rows.getLast() : rows.getFirst()));
    commitsLeft = 1;
    assertThatThrownBy(store::commit).isInstanceOf(StorageException.class);

    commitsLeft = Integer.MAX_VALUE;
    FactStore reopened = open(0);
    reopened.commit();

    assertThat(stamps(reopened)).isEmpty();
    assertThat(reopened.fences(SHARD, 10).size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, MUCH_MEMORY})
  void aLongSweepGoesOnAfterACrash(int memory) {
    FactStore store = open(memory);
    List<Row> many = IntStream.range(0, 10_000).mapToObj(i -> add("room" + i, ADA)).toList();
    store.merge(new Delta(SHARD, many, Bytes.EMPTY));
    store.merge(delta(add("hall", BOB)));
    store.commit();
    store.merge(delta(fence(ADA)));
    store.commit();

    FactStore reopened = open(memory);
    assertThat(reopened.hasEnforcedFences(SHARD)).isFalse();
    IntStream.range(0, 3).forEach(_ -> reopened.commit());

    assertThat(stamps(reopened)).containsExactly(BOB);
  }

  private Row add(String element, Stamp by) {
    Bytes place = Places.child(ROOT, element.getBytes(UTF_8));
    return dotAllocator.row(KEY, place, dotAllocator.next(SHARD), Bytes.EMPTY).stamped(by);
  }

  /** Over all that an entity has written before it moved. */
  private Row fence(Stamp of) {
    return new Fence(SHARD, KEY, ROOT, of.entity(), new Fence.Point(of.token() + 1, 0, 0))
        .toRow(dotAllocator);
  }

  private static Delta delta(Row row) {
    return new Delta(SHARD, List.of(row), Bytes.EMPTY);
  }

  private static List<Stamp> stamps(FactStore store) {
    return store.rows().within(SHARD, KEY, ROOT, Bytes.EMPTY, 20_000, true).rows().stream()
        .map(Stamp::of)
        .toList();
  }

  private FactStore open(int memory) {
    Table table = disk.open();
    Table failing =
        new Table() {
          @Override
          public byte @Nullable [] get(byte[] key) {
            return table.get(key);
          }

          @Override
          public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            table.scan(from, to, visitor);
          }

          @Override
          public void check() {}

          @Override
          public void commit(SortedMap<byte[], byte @Nullable []> changes) {
            if (commitsLeft-- == 0) {
              throw new StorageException("the power has gone", false, null);
            }
            table.commit(changes);
          }
        };
    return new FactStore(failing, new Cells(memory), dotAllocator.next(SHARD));
  }
}
