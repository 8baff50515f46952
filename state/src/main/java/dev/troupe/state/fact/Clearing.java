package dev.troupe.state.fact;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Fence.Point;
import dev.troupe.state.fact.Lineage.Origin;
import java.util.ArrayList;
import java.util.List;

/**
 * Says that another writer has removed an entity's value from a register. Without it the entity's
 * next {@code set} could not tell that register from one whose only value is out of reach.
 *
 * <p>It is stored as a {@link Fence} of an entity that does not exist. So it covers no row, and
 * lasts just as long as a late one may come.
 *
 * @param upTo the point in the entity's history that the removed value stood for
 */
public record Clearing(String key, Bytes leaf, long entity, Point upTo) {
  /** Those that the removal of a row calls for: one for each entity whose late rows it awaited. */
  public static List<Clearing> of(Row removed) {
    if (!(Stamp.lineageOf(removed) instanceof Lineage lineage)) {
      return List.of();
    }
    Bytes leaf = Omissions.leafOf(removed.asWritten().place());
    var all = new ArrayList<Clearing>(1);
    Stamp by = Stamp.of(removed);
    if (by.token() != Legacy.NO_TOKEN) {
      all.add(new Clearing(removed.key(), leaf, by.entity(), Point.of(removed)));
    }
    for (Legacy legacy : lineage.legacies()) {
      var start = new Point(legacy.token(), Long.MIN_VALUE, 0);
      all.add(new Clearing(removed.key(), leaf, legacy.entity(), start));
    }
    return all;
  }

  /** The key under which those lie that are about an entity's values under {@code key}. */
  public static String keyFor(long entity, String key) {
    return Fence.keyFor(~entity, key);
  }

  /** That of a value which is set at a leaf after the clearings that these rows stand for. */
  public static Origin originAfter(Bytes leaf, List<Row> rows) {
    return rows.stream()
        .map(Fence::of)
        .filter(fence -> fence.scope().equals(leaf))
        .map(fence -> new Origin(fence.before(), true))
        .reduce(Origin.NONE, Origin::and);
  }

  /** As a row, which lies {@linkplain Trace#exactly at} its leaf. */
  public Row toRow(Mint mint, int shard) {
    return new Fence(shard, key, leaf, ~entity, upTo).toRow(mint);
  }
}
