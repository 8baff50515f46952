package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Fence.Point;
import dev.troupe.state.crdt.Legacy;
import dev.troupe.state.crdt.Lineage;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The rows that fences have left to the readers. See {@link Lineage}.
 *
 * <p>Invariant: such a row stays only beside a later row of its entity or one with its {@link
 * Legacy}, into which readers take its unknown parts. Alone it would be a value again. So it is
 * checked anew when that row goes. None is forgotten: only the fences of format 6 and before spare
 * rows, and only earlier ones, so no write adds to them.
 */
final class Spared {
  /** A register with more concurrent values than this is not read through. */
  private static final int MOST_VALUES = 4096;

  private record Dot(long writer, int counter) {}

  /**
   * A row stays for as long as all of its {@code grounds} are live, of which it is one.
   *
   * @param needed its fence, if only heirs stand beside the row
   */
  private record Stay(Row row, Dots grounds, Dots needed) {}

  private final RowReader rows;
  private final Map<Integer, LinkedHashMap<Dot, Stay>> byShard = new HashMap<>();
  private final BitSet changed = new BitSet();

  Spared(RowReader rows) {
    this.rows = rows;
  }

  /** Whether a row that a fence spares may stay. If so, it is remembered until the fence goes. */
  boolean keeps(Row fenceRow, Fence fence, Row row) {
    Point before = fence.before();
    Dots grounds = Dots.of(List.of(row, fenceRow));
    List<Row> later = laterRowsBeside(row, fence);
    if (!later.isEmpty()) {
      grounds.addAll(Dots.of(later));
    } else if (!rows.hasSeen(fence.shard(), before.writer(), before.counter())) {
      grounds.add(before.writer(), before.counter());
    } else {
      return false;
    }
    var stays = byShard.computeIfAbsent(fence.shard(), _ -> new LinkedHashMap<>());
    boolean hasOnlyHeirs = !later.isEmpty() && later.stream().noneMatch(it -> isLater(it, fence));
    Dots needed = Dots.of(hasOnlyHeirs ? List.of(fenceRow) : List.of());
    stays.put(new Dot(row.writer(), row.counter()), new Stay(row.withoutValue(), grounds, needed));
    return true;
  }

  private List<Row> laterRowsBeside(Row row, Fence fence) {
    Bytes leaf = Omissions.leafOf(row.place());
    return rows
        .stored(fence.shard(), fence.key(), leaf, Bytes.EMPTY, MOST_VALUES, false)
        .rows()
        .stream()
        .filter(other -> other.isStamped() && (isLater(other, fence) || isHeir(other, row)))
        .toList();
  }

  private static boolean isLater(Row row, Fence fence) {
    return Stamp.of(row).entity() == fence.entity() && Point.of(row).compareTo(fence.before()) >= 0;
  }

  private static boolean isHeir(Row row, Row late) {
    return Legacy.in(row).stream().anyMatch(legacy -> legacy.follows(late));
  }

  /**
   * The fences that must stay. An heir's writer may replace it without seeing the row beside it,
   * and unlike that row's entity it makes no new fence over that row.
   */
  Dots neededFences(int shard) {
    var needed = new Dots();
    if (byShard.get(shard) instanceof LinkedHashMap<Dot, Stay> stays) {
      stays.values().forEach(stay -> needed.addAll(stay.needed));
    }
    return needed;
  }

  /** Something has been merged into a shard. */
  void onChanged(int shard) {
    if (!byShard.isEmpty()) {
      changed.set(shard);
    }
  }

  /** Forgets the rows that have lost a ground, and passes on those of them that are live. */
  void takeDoubtful(BiConsumer<Integer, Row> toCheck) {
    for (int shard = changed.nextSetBit(0); shard >= 0; shard = changed.nextSetBit(shard + 1)) {
      if (byShard.get(shard) instanceof LinkedHashMap<Dot, Stay> stays) {
        for (Stay stay : new ArrayList<>(stays.values())) {
          if (!rows.areLive(shard, stay.grounds)) {
            stays.remove(new Dot(stay.row.writer(), stay.row.counter()));
            if (rows.areLive(shard, Dots.of(List.of(stay.row)))) {
              toCheck.accept(shard, rows.withValue(shard, stay.row));
            }
          }
        }
        byShard.remove(shard, Map.of());
      }
    }
    changed.clear();
  }

  /** Passes on each row with its shard, for a store that opens later to check. */
  void forEach(BiConsumer<Integer, Row> each) {
    byShard.forEach((shard, stays) -> stays.values().forEach(it -> each.accept(shard, it.row)));
  }
}
