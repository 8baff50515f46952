package dev.troupe.state.store;

import static dev.troupe.state.simulation.ChangedRecords.Maker.NEW;
import static dev.troupe.state.simulation.ChangedRecords.Maker.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Lens;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.simulation.ChangedRecords.Maker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * S25, S40. Entities of two versions write to a map of sets, in which a desk has gained a field and
 * a member has lost one. What a store must drop is worked out by decoding, without any lens.
 */
class LensesTest {
  private static final int SHARD = 3;
  private static final String KEY = "seating";
  private static final Bytes ROOT = Places.root("map<Desk,set<Member>>");

  private final Codec oldCodec = new Codec().register(OLD.type("Desk"), OLD.type("Member"));
  private final Codec newCodec = new Codec().register(NEW.type("Desk"), NEW.type("Member"));
  private final DotAllocator dotAllocator = new DotAllocator(1, false);
  private MemoryStorage disk = new MemoryStorage();

  /** An add of a member at a desk, or a remove of that or of the desk. */
  private record Step(Stamp by, Maker version, List<Object> path, Row row) {}

  @Test
  void aStoreDropsJustWhatALaterRemoveOfItsEntityReadsAsEqual() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      List<Step> history = history(random);
      var arriving = new ArrayList<>(history);
      Collections.shuffle(arriving, random);

      disk = new MemoryStorage();
      int memory = seed % 2 == 0 ? 0 : 1 << 20;
      FactStore store = open(memory);
      for (Step step : arriving) {
        merge(store, List.of(step.row));
        if (random.nextInt(3) == 0) {
          store.commit();
          store = random.nextInt(20) == 0 ? open(memory) : store;
        }
      }
      store.commit();

      List<Row> expected =
          IntStream.range(0, history.size())
              .filter(index -> stays(history, index))
              .mapToObj(index -> history.get(index).row)
              .toList();
      assertThat(rows(store)).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void aLargeCollectionIsReadThroughOnceUntilAnotherVersionWritesThere() {
    FactStore store = open(1 << 24);
    var first = Stamp.of("ada", 1);
    var second = Stamp.of("ada", 2);
    merge(store, IntStream.range(0, 5_000).mapToObj(n -> add(first, NEW, path(NEW, n))).toList());
    merge(store, List.of(remove(second, NEW, path(NEW, 1))));
    store.commit();
    assertThat(store.hasUnfinishedFences()).isTrue();
    IntStream.range(0, 10).forEach(_ -> store.commit());

    merge(store, List.of(remove(second, NEW, path(NEW, 2))));
    store.commit();
    assertThat(store.hasUnfinishedFences()).isFalse();

    Row late = add(first, OLD, path(OLD, 4_999));
    merge(store, List.of(late));
    store.commit();
    Row fence = remove(second, NEW, path(NEW, 4_999));
    merge(store, List.of(fence));
    store.commit();
    FactStore reopened = open(1 << 24);
    assertThat(reopened.hasLookedThroughLenses(SHARD, Dots.of(List.of(fence)))).isFalse();
    IntStream.range(0, 10).forEach(_ -> reopened.commit());

    assertThat(reopened.hasLookedThroughLenses(SHARD, Dots.of(List.of(fence)))).isTrue();
    assertThat(rows(reopened)).hasSize(4_997).doesNotContain(late);
  }

  private List<Step> history(Random random) {
    var history = new ArrayList<Step>();
    for (int token = 1; token <= 4; token++) {
      for (String name : List.of("ada", "bob")) {
        var by = Stamp.of(name, token);
        Maker version = random.nextBoolean() ? OLD : NEW;
        for (int left = random.nextInt(25); left > 0; left--) {
          String text = List.of("", "x", "y").get(random.nextInt(3));
          List<Object> path = path(version, random.nextInt(4), random.nextInt(4), text);
          if (random.nextInt(5) < 3) {
            history.add(new Step(by, version, path, add(by, version, path)));
          } else {
            path = random.nextInt(8) == 0 ? path.subList(0, 1) : path;
            history.add(new Step(by, version, path, remove(by, version, path)));
          }
        }
      }
    }
    return history;
  }

  private boolean stays(List<Step> history, int index) {
    Step add = history.get(index);
    return !Fence.is(add.row)
        && history.stream()
            .skip(index + 1)
            .filter(later -> Fence.is(later.row) && later.by.entity() == add.by.entity())
            .noneMatch(
                remove ->
                    add.path.stream()
                        .map(codec(add.version)::encodeBriefly)
                        .map(bytes -> codec(remove.version).decode(bytes, Object.class))
                        .limit(remove.path.size())
                        .toList()
                        .equals(remove.path));
  }

  private static List<Object> path(Maker version, int member) {
    return path(version, 1, member, version == OLD ? "nick" : "");
  }

  private static List<Object> path(Maker version, int desk, int member, String text) {
    return version == OLD
        ? List.of(OLD.make("Desk", desk), OLD.make("Member", member, text))
        : List.of(NEW.make("Desk", desk, text), NEW.make("Member", member));
  }

  private Row add(Stamp by, Maker version, List<Object> path) {
    return dotAllocator
        .row(KEY, place(version, path), dotAllocator.next(SHARD), Bytes.EMPTY)
        .stamped(by);
  }

  private Row remove(Stamp by, Maker version, List<Object> path) {
    Bytes scope = place(version, path);
    long serial = dotAllocator.peek(SHARD);
    var before =
        new Fence.Point(by.token(), dotAllocator.writer(serial), DotAllocator.counter(serial));
    var segments = new ArrayList<Bytes>();
    for (int end = ROOT.length();
        end < scope.length();
        end = Places.childToward(scope, end).length()) {
      segments.add(Bytes.copyOf(Places.segment(scope, end)));
    }
    var lens = new Lens(codec(version).vocabularyOfKeys(segments), ROOT.length());
    return new Fence(SHARD, KEY, scope, by.entity(), before, lens, null).toRow(dotAllocator);
  }

  private Bytes place(Maker version, List<Object> path) {
    Bytes place = ROOT;
    for (Object segment : path) {
      place = Places.child(place, codec(version).encodeBriefly(segment));
    }
    return place;
  }

  private Codec codec(Maker version) {
    return version == OLD ? oldCodec : newCodec;
  }

  private static void merge(FactStore store, List<Row> rows) {
    store.merge(new Delta(SHARD, rows, Bytes.EMPTY));
  }

  private static List<Row> rows(FactStore store) {
    return store.rows().within(SHARD, KEY, ROOT, Bytes.EMPTY, 20_000, true).rows().stream()
        .map(Row::asWritten)
        .toList();
  }

  private FactStore open(int memory) {
    return new FactStore(
        disk.open(), new Cells(memory), new Random(dotAllocator.next(SHARD)).nextLong());
  }
}
