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
import dev.troupe.state.crdt.Legacy;
import dev.troupe.state.crdt.Lens;
import dev.troupe.state.crdt.Lineage;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.memory.Cells;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** S44. A late row has an owner, which the version of its entity's later row does not know. */
class SparedTest {
  private static final int SHARD = 3;
  private static final String KEY = "profile";
  private static final Bytes PLACE = Places.root("register<Profile>");

  private final MemoryStorage disk = new MemoryStorage();
  private final Codec oldCodec = new Codec().register(OLD.type("Profile"));
  private final Codec newCodec = new Codec().register(NEW.type("Profile"));
  private final Row late =
      row(
              new DotAllocator(2, false),
              newCodec.encode(NEW.make("Profile", "late", Set.of(), "alice")))
          .stamped(Stamp.of("ada", 1));
  private final DotAllocator secondRun = new DotAllocator(4, false);
  private final List<Row> rowAndFence = setByTheSecondRun();
  private final Row later = rowAndFence.getFirst();
  private final Row another =
      row(new DotAllocator(6, false), oldCodec.encode(OLD.make("Profile", "other", Set.of())));
  private FactStore store = open(8);

  @Test
  void itGoesWhenAnotherWriterReplacesTheLaterRowWithoutHavingSeenIt() {
    commit(rowAndFence, List.of());
    commit(List.of(late), List.of());
    assertThat(rows()).containsOnly(late, later);

    commit(List.of(another), List.of(later));

    assertThat(rows()).containsOnly(another);
  }

  @Test
  void alsoAfterARestart() {
    commit(List.of(late), List.of());
    commit(rowAndFence, List.of());
    store = open(10);
    store.commit();

    commit(List.of(), List.of(later));

    assertThat(rows()).isEmpty();
  }

  @Test
  void itStaysWhenTheEntityReplacesTheLaterRow() {
    commit(rowAndFence, List.of());
    commit(List.of(late), List.of());
    List<Row> next = setByTheSecondRun();

    commit(next, List.of(later));
    assertThat(rows()).containsOnly(late, next.getFirst());

    commit(List.of(), List.of(next.getFirst()));
    assertThat(rows()).isEmpty();
  }

  @Test
  void itWaitsForALaterRowThatItsFenceHasOvertaken() {
    commit(List.of(late, rowAndFence.getLast()), List.of());
    commit(List.of(later), List.of());

    assertThat(rows()).containsOnly(late, later);
  }

  /** Nothing writes such rows any more, but stores of format 6 have them. */
  @Test
  void readersTakeItsOwnerIntoTheLaterValueOrItsHeir() {
    commit(rowAndFence, List.of());
    commit(List.of(late), List.of());
    assertThat(values()).containsOnly(NEW.make("Profile", "later", Set.of(), "alice"));

    var legacy = new Legacy(Stamp.of(later).entity(), 2, Lineage.Origin.NONE, false);
    var lineage =
        new Lineage(
            oldCodec.vocabularyOf(another.value()), Lineage.Origin.NONE, false, List.of(legacy));
    commit(
        List.of(another.stamped(new Stamp(another.writer(), Legacy.NO_TOKEN), lineage)),
        List.of(later));
    assertThat(values()).containsOnly(NEW.make("Profile", "other", Set.of(), "alice"));
  }

  @Test
  void overAThousandLateRowsGoToo() {
    assertThat(rowsAfterReplacingTheLaterOneBeside(1025)).containsOnly(another);
  }

  private List<Row> rowsAfterReplacingTheLaterOneBeside(int lateRows) {
    var firstRun = new DotAllocator(2, false);
    byte[] value = newCodec.encode(NEW.make("Profile", "late", Set.of(), "alice"));
    commit(rowAndFence, List.of());
    commit(
        Stream.generate(() -> row(firstRun, value).stamped(Stamp.of("ada", 1)))
            .limit(lateRows)
            .toList(),
        List.of());
    commit(List.of(another), List.of(later));
    return rows();
  }

  private List<Object> values() {
    return Lineage.values(rows()).stream()
        .map(value -> newCodec.decodeStored(value.toArray(), NEW.type("Profile")))
        .toList();
  }

  private List<Row> setByTheSecondRun() {
    Row row = row(secondRun, oldCodec.encode(OLD.make("Profile", "later", Set.of())));
    var by = Stamp.of("ada", 2);
    var lineage = new Lineage(oldCodec.vocabularyOf(row.value()), Lineage.Origin.NONE, false);
    Row stamped = row.stamped(by, lineage);
    var fence =
        new Fence(SHARD, KEY, PLACE, by.entity(), Fence.Point.of(stamped), Lens.NONE, lineage);
    return List.of(stamped, fence.toRow(secondRun));
  }

  private static Row row(DotAllocator dotAllocator, byte[] value) {
    return dotAllocator.row(KEY, PLACE, dotAllocator.next(SHARD), Bytes.copyOf(value));
  }

  private void commit(List<Row> added, List<Row> removed) {
    store.merge(new Delta(SHARD, added, Dots.of(removed).encode()));
    store.commit();
  }

  private List<Row> rows() {
    return store.rows().within(SHARD, KEY, PLACE, Bytes.EMPTY, 10, true).rows().stream()
        .map(Row::asWritten)
        .toList();
  }

  private FactStore open(long writer) {
    return new FactStore(disk.open(), new Cells(1 << 20), writer);
  }
}
