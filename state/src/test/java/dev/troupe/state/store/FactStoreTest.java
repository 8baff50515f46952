package dev.troupe.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Outline;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.memory.Cells;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** The store against a model that keeps every fact for ever. */
class FactStoreTest {
  private static final int SHARD = 3;
  private static final Bytes ROOT = Places.root("set<Test>");

  /** A write by one of a few writers, to one of a few places, that removes some earlier rows. */
  record Step(int writer, int place, List<Integer> removes, int gap) {}

  private final MemoryStorage disk = new MemoryStorage();

  @Provide
  Arbitrary<List<Step>> steps() {
    return Combinators.combine(
            Arbitraries.integers().between(0, 2),
            Arbitraries.integers().between(0, 300),
            Arbitraries.integers().between(0, 1000).list().ofMaxSize(2),
            // Large gaps take the counters across the bitmaps' blocks.
            Arbitraries.of(0, 0, 0, 1, 65_535, 65_536))
        .as(Step::new)
        .list()
        .ofMaxSize(500);
  }

  @Property(tries = 150)
  void factsMayComeInAnyOrderAndTwice(@ForAll("steps") List<Step> steps, @ForAll long seed) {
    List<Delta> deltas = deltas(steps);
    var twice = new ArrayList<>(deltas);
    twice.addAll(deltas);
    Collections.shuffle(twice, new Random(seed));
    var storage = new MemoryStorage();

    FactStore store = storeOf(storage, twice);

    assertThat(rows(store)).containsExactlyInAnyOrderElementsOf(model(deltas));
    assertThat(store.rowCount()).isEqualTo(rows(store).size());
    assertThat(store.hashes()).isEqualTo(storeOf(new MemoryStorage(), deltas).hashes());
    assertThat(open(storage).hashes()).isEqualTo(store.hashes());
  }

  @Property(tries = 150)
  void repairGivesBothTheUnionAndShipsNoRowTwice(
      @ForAll("steps") List<Step> steps, @ForAll long seed) {
    List<Delta> deltas = deltas(steps);
    var random = new Random(seed);
    var sides = List.of(new ArrayList<Delta>(), new ArrayList<Delta>());
    for (Delta delta : deltas) {
      int lacking = random.nextInt(12);
      IntStream.range(0, 2)
          .filter(side -> side != lacking)
          .forEach(side -> sides.get(side).add(delta));
    }
    FactStore one = storeOf(new MemoryStorage(), sides.get(0));
    FactStore other = storeOf(new MemoryStorage(), sides.get(1));

    pull(one, other);
    pull(other, one);

    assertThat(rows(one)).containsExactlyInAnyOrderElementsOf(model(deltas));
    assertThat(rows(other)).isEqualTo(rows(one));
    assertThat(other.hashes()).isEqualTo(one.hashes());
  }

  @Property(tries = 150)
  void answersDoNotDependOnHowMuchIsInMemory(
      @ForAll("steps") List<Step> steps, @ForAll @IntRange(max = 20_000) int memory) {
    var storage = new MemoryStorage();
    var store = new FactStore(storage.open(), new Cells(memory), 0);
    List<Delta> deltas = deltas(steps);
    for (int i = 0; i < deltas.size(); i++) {
      store.merge(deltas.get(i));
      if (i % 3 == 0) {
        store.settle();
        store.commit();
      }
      if (i % 99 == 0) {
        store = new FactStore(storage.open(), new Cells(memory), 0);
      }
    }
    store.commit();

    List<Row> expected =
        model(deltas).stream().sorted(Comparator.comparing(Row::position)).toList();
    assertThat(rowsInPages(store)).isEqualTo(expected);
    assertThat(rowsInPages(open(storage))).isEqualTo(expected);
    assertThat(open(storage).hashes()).isEqualTo(store.hashes());
  }

  @Property(tries = 150)
  void displacedRowsOutliveARestart(@ForAll long seed, @ForAll @IntRange(max = 5_000) int memory) {
    var random = new Random(seed);
    var storage = new MemoryStorage();
    var store = new FactStore(storage.open(), new Cells(memory), 0);
    var live = new ArrayList<Row>();
    for (int i = 0; i < 300; i++) {
      boolean removes = random.nextInt(5) < 2 && !live.isEmpty();
      List<Row> gone = removes ? List.of(live.remove(random.nextInt(live.size()))) : List.of();
      List<Row> come = removes ? List.of() : List.of(row(2, i ^ 5, random.nextInt(4)));
      live.addAll(come);
      store.merge(new Delta(SHARD, come, Dots.of(gone).encode()));
      if (random.nextInt(8) == 0) {
        store.settle();
      }
      store.commit();
      if (random.nextInt(20) == 0) {
        List<Row> before = rows(store);
        store = new FactStore(storage.open(), new Cells(memory), 0);
        assertThat(rows(store)).isEqualTo(before).hasSameSizeAs(live);
        assertThat(Dots.of(before).encode()).isEqualTo(Dots.of(live).encode());
      }
    }
  }

  @Property(tries = 50)
  void keysAreListedInOrderWhereverTheirRowsAre(@ForAll @IntRange(max = 20_000) int memory) {
    var store = new FactStore(new MemoryStorage().open(), new Cells(memory), 0);
    var keys = new TreeSet<String>();
    for (int i = 0; i < 300; i++) {
      int number = i * 37 % 120;
      var row = new Row("k" + number, row(2, i, i).place(), 2, i, Bytes.EMPTY);
      store.merge(new Delta(number % 5, List.of(row), Bytes.EMPTY));
      store.settle();
      store.commit();
      keys.add(row.key());
    }

    Predicate<String> wanted = key -> Integer.parseInt(key.substring(1)) % 5 != 0;
    assertThat(store.rows().keys("k1", "k10", 12, wanted))
        .isEqualTo(keys.subSet("k100", "k2").stream().filter(wanted).limit(12).toList());
  }

  /** S754. */
  @Test
  void anEntryThatIsNeverEmptyIsInSomeSlice() {
    Bytes entry = Places.child(ROOT, new byte[] {'b'});
    var early = new Row("key", Places.child(entry, new byte[] {1}), 2, 3, Bytes.EMPTY);
    var late = new Row("key", Places.child(entry, new byte[] {9}), 2, 2, Bytes.EMPTY);
    FactStore store =
        storeOf(disk, List.of(new Delta(SHARD, List.of(row(2, 1, 0), late), Bytes.EMPTY)));
    Slice first = store.rows().within(SHARD, "key", ROOT, Bytes.EMPTY, 1, true);

    store.merge(new Delta(SHARD, List.of(early), Dots.of(List.of(late)).encode()));
    store.commit();

    assertThat(store.rows().within(SHARD, "key", ROOT, first.next(), 1, true).rows())
        .containsExactly(early);
  }

  private static List<Row> rowsInPages(FactStore store) {
    var rows = new ArrayList<Row>();
    Slice slice = Slice.EMPTY;
    do {
      slice = store.rows().within(SHARD, "key", ROOT, slice.next(), 7, true);
      rows.addAll(slice.rows());
    } while (slice.hasMore());
    return rows;
  }

  @Property(tries = 50)
  void forgettingIsNoRemoval(@ForAll("steps") List<Step> steps) {
    List<Delta> deltas = deltas(steps);
    FactStore home = storeOf(new MemoryStorage(), deltas);
    var storage = new MemoryStorage();
    storeOf(storage, deltas).forget(List.of(SHARD), 5);
    var halfForgotten = open(storage);

    pull(home, halfForgotten);
    halfForgotten.forget(List.of(SHARD), Integer.MAX_VALUE);

    assertThat(rows(home)).containsExactlyInAnyOrderElementsOf(model(deltas));
    assertThat(storage.bytes()).isZero();
  }

  @Property(tries = 150)
  void shardsThatShareTheLogComeAndGoWithoutHarmingEachOther(
      @ForAll long seed, @ForAll @IntRange(max = 20_000) int memory) {
    var random = new Random(seed);
    var storage = new MemoryStorage();
    var store = new FactStore(storage.open(), new Cells(memory), seed);
    var facts = List.of(new ArrayList<Delta>(), new ArrayList<Delta>(), new ArrayList<Delta>());
    for (int i = 0; i < 400; i++) {
      int shard = random.nextInt(facts.size());
      int counter = random.nextInt(60);
      var row =
          new Row(
              "k" + shard + "/" + counter % 20,
              row(2, 0, counter).place(),
              2,
              counter,
              Bytes.EMPTY);
      boolean removes = random.nextInt(4) == 0;
      var delta =
          new Delta(
              shard,
              removes ? List.of() : List.of(row),
              removes ? Dots.of(2, counter).encode() : Bytes.EMPTY);
      facts.get(shard).add(delta);
      store.merge(delta);
      store.settle();
      store.commit();
      if (random.nextInt(40) == 0) {
        store.forget(List.of(shard), Integer.MAX_VALUE);
        facts.get(shard).clear();
      }
      if (random.nextInt(30) == 0) {
        store = new FactStore(storage.open(), new Cells(memory), i);
      }
    }

    FactStore expected =
        storeOf(new MemoryStorage(), facts.stream().flatMap(List::stream).toList());
    for (FactStore each : List.of(store, open(storage))) {
      assertThat(each.hashes()).isEqualTo(expected.hashes());
      assertThat(each.rows().keys("", "", 100, _ -> true))
          .isEqualTo(expected.rows().keys("", "", 100, _ -> true));
    }
  }

  @Test
  void aDiskWithAnEarlierKindOfLogIsRefusedAndLeftAlone() {
    var batch = new Batch(disk);
    batch.put(new byte[] {'l', 0, 3}, new byte[1]);
    batch.commit();

    assertThatThrownBy(() -> open(disk))
        .isInstanceOfSatisfying(
            StorageException.class, refusal -> assertThat(refusal.isDamaged()).isFalse());
  }

  @Test
  void aRemovalNeverArrivesBeforeTheRowThatReplacedIt() {
    List<Row> old = IntStream.range(0, 50).mapToObj(i -> row(1, i, i)).toList();
    FactStore behind = storeOf(new MemoryStorage(), List.of(new Delta(SHARD, old, Bytes.EMPTY)));
    List<Row> newer = IntStream.range(0, 50).mapToObj(i -> row(2, i, i)).toList();
    FactStore ahead = storeOf(disk, List.of(new Delta(SHARD, newer, Dots.of(old).encode())));

    for (boolean complete = false; !complete; ) {
      complete = pullOnce(behind, ahead).complete();
      assertThat(rows(behind).stream().map(Row::place).distinct()).hasSize(50);
    }
    assertThat(rows(behind))
        .isEqualTo(newer.stream().sorted(Comparator.comparing(Row::place)).toList());
  }

  @Test
  void churnLeavesNothingBehind() {
    var store = open(disk);
    for (int round = 0; round < 100; round++) {
      int first = round * 1000;
      List<Row> rows = IntStream.range(0, 1000).mapToObj(i -> row(1, first + i, i)).toList();
      store.merge(new Delta(SHARD, rows, Bytes.EMPTY));
      store.commit();
      store.merge(new Delta(SHARD, List.of(), Dots.of(rows).encode()));
      store.commit();
    }

    assertThat(disk.bytes()).isLessThan(50);
    assertThat(store.causalContext(SHARD).outline().length()).isLessThan(50);
    assertThat(pullOnce(open(new MemoryStorage()), store).facts().bytes()).isLessThan(50);
  }

  @Test
  void rowsThatStayOutliveTheShorteningOfALongLog() {
    var store = new FactStore(disk.open(), new Cells(64 << 20), 0);
    List<Row> staying = IntStream.range(0, 5_000).mapToObj(i -> row(1, i, i)).toList();
    store.merge(new Delta(SHARD, staying, Bytes.EMPTY));
    store.commit();
    long alone = disk.bytes();
    for (int first = 0; first < 100_000; first += 500) {
      List<Row> passing = IntStream.range(first, first + 500).mapToObj(i -> row(2, i, i)).toList();
      store.merge(new Delta(SHARD, passing, Bytes.EMPTY));
      store.commit();
      store.merge(new Delta(SHARD, List.of(), Dots.of(passing).encode()));
      store.commit();
      assertThat(disk.bytes()).isLessThan(3 * alone);
    }

    assertThat(new HashSet<>(rows(open(disk)))).isEqualTo(new HashSet<>(staying));
    assertThat(open(disk).hashes()).isEqualTo(store.hashes());
  }

  @Test
  void settlingMakesRoomWhateverTheRowsAre() {
    for (int ephemeral : List.of(0, 1, 5, 9, 10)) {
      var storage = new MemoryStorage();
      var store = open(storage);
      List<Row> rows =
          IntStream.range(0, 250).mapToObj(i -> row(i % 10 < ephemeral ? 1 : 2, i, i)).toList();
      rows.forEach(row -> store.merge(new Delta(SHARD, List.of(row), Bytes.EMPTY)));
      store.commit();

      for (int steps = 0; store.settle(); steps++) {
        store.commit();
        assertThat(steps).isLessThan(100);
      }
      store.commit();
      assertThat(rows(open(storage))).containsExactlyInAnyOrderElementsOf(rows);
    }
  }

  @Test
  void oneRemovalAmongManyScatteredOnesCostsLittleToFind() {
    var scattered = new Dots();
    new Random(1).ints(50_000, 0, 200_000).forEach(counter -> scattered.add(2, counter * 2));
    List<Delta> shared = List.of(new Delta(SHARD, List.of(), scattered.encode()));
    FactStore behind = storeOf(new MemoryStorage(), shared);
    FactStore ahead = storeOf(disk, shared);
    ahead.merge(new Delta(SHARD, List.of(), Dots.of(List.of(row(2, 100_001, 0))).encode()));

    assertThat(pullOnce(behind, ahead).facts().bytes()).isLessThan(200);
    assertThat(behind.hashes()).isEqualTo(ahead.hashes());
  }

  private static Set<Row> model(List<Delta> deltas) {
    var newest = new HashMap<Bytes, Row>();
    deltas.forEach(delta -> delta.rows().forEach(row -> newest.put(row.position(), row)));
    var live = new HashSet<>(newest.values());
    for (Delta delta : deltas) {
      for (var dots = Dots.decode(delta.removed()).cursor(); dots.advance(); ) {
        long writer = dots.writer();
        int counter = dots.counter();
        live.removeIf(row -> row.writer() == writer && row.counter() == counter);
      }
    }
    return live;
  }

  /**
   * A writer that writes to a place again removes its earlier row there, as real ones observe it.
   */
  private static List<Delta> deltas(List<Step> steps) {
    int[] next = new int[3];
    var written = new ArrayList<Row>();
    var deltas = new ArrayList<Delta>();
    for (Step step : steps) {
      next[step.writer] += step.gap;
      Row row = row(step.writer, next[step.writer]++, step.place);
      var removed = new ArrayList<Row>();
      step.removes.stream()
          .filter(_ -> !written.isEmpty())
          .forEach(i -> removed.add(written.get(i % written.size())));
      written.stream().filter(old -> old.position().equals(row.position())).forEach(removed::add);
      deltas.add(new Delta(SHARD, List.of(row), Dots.of(removed).encode()));
      written.add(row);
    }
    return deltas;
  }

  @Test
  void aWritersLaterRowDisplacesItsEarlierOneInEitherOrderButRemovesNothing() {
    var first = new Delta(SHARD, List.of(row(2, 0, 7)), Bytes.EMPTY);
    var second = new Delta(SHARD, List.of(row(2, 1, 7)), Bytes.EMPTY);

    FactStore inOrder = storeOf(new MemoryStorage(), List.of(first, second));
    FactStore reversed = storeOf(disk, List.of(second, first));

    assertThat(rows(inOrder))
        .isEqualTo(rows(reversed))
        .extracting(Row::counter)
        .containsExactly(1, 0);
    assertThat(Row.latest(rows(inOrder))).isEqualTo(second.rows());
    assertThat(open(disk).hashes()).isEqualTo(inOrder.hashes());
  }

  private static Row row(long writer, int counter, int place) {
    Bytes segment = Places.child(ROOT, Integer.toString(place).getBytes(UTF_8));
    return new Row("key", segment, writer, counter, Bytes.copyOf(new byte[] {(byte) counter}));
  }

  private static FactStore open(MemoryStorage storage) {
    return new FactStore(storage.open(), new Cells(storage.memoryBytes()), 0);
  }

  private static FactStore storeOf(MemoryStorage storage, List<Delta> deltas) {
    var store = open(storage);
    for (int i = 0; i < deltas.size(); i++) {
      store.merge(deltas.get(i));
      if (i % 5 == 0) {
        store.settle();
      }
      if (i % 7 == 0) {
        store.commit();
      }
    }
    store.commit();
    return store;
  }

  private static void pull(FactStore into, FactStore from) {
    while (!pullOnce(into, from).complete()) {}
  }

  private static Supply pullOnce(FactStore into, FactStore from) {
    Supply supply = from.supply(SHARD, Outline.decode(into.causalContext(SHARD).outline()), 8);
    assertThat(into.merge(supply.facts())).isEqualTo(Row.bytes(supply.facts().rows()));
    into.commit();
    return supply;
  }

  private static List<Row> rows(FactStore store) {
    return store.rows().within(SHARD, "key", ROOT, Bytes.EMPTY, 100_000, true).rows();
  }
}
