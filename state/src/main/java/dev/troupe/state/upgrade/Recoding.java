package dev.troupe.state.upgrade;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.ByteSink;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Finds the application's values in a row of format 2 or 3, and gives each other bytes. The row
 * keeps its dot, so nodes that recode alike still hold the same facts.
 */
record Recoding(UnaryOperator<byte[]> recode) {
  /** A fence's shard and its point come before its scope. */
  private static final int FENCE_HEAD_BYTES = 24;

  /** Whether a row only tells of the removal of others. */
  static boolean isHidden(Row row) {
    return RemovalIntent.is(row) || Fence.is(row) || Baseline.is(row);
  }

  Row of(Row row) {
    if (RemovalIntent.is(row)) {
      List<Row> baselines = RemovalIntent.baselines(row).stream().map(this::of).toList();
      return with(row, placeOfScope(row), RemovalIntent.value(RemovalIntent.dots(row), baselines));
    } else if (Fence.is(row)) {
      var head = new ByteSink().write(Arrays.copyOf(row.value().toArray(), FENCE_HEAD_BYTES));
      return with(row, placeOfScope(row), head.write(place(scope(row))).toBytes());
    }
    boolean isRegister = Places.type(row.place()).matches("(.*,)?register<[^,]*");
    Bytes value = isRegister ? Bytes.copyOf(recode.apply(row.value().toArray())) : row.value();
    return with(row, place(row.place()), value);
  }

  private Bytes placeOfScope(Row row) {
    long serial = row.place().asBuffer().getLong(row.place().length() - Long.BYTES);
    return RemovalIntent.place(place(scope(row)), serial);
  }

  /** In the place of a removal intent or a fence, a zero and a serial number follow it. */
  private static Bytes scope(Row row) {
    int start = RemovalIntent.ROOT.length();
    return Bytes.copyOf(
        row.place().toArray(), start, row.place().length() - start - 1 - Long.BYTES);
  }

  /** It has a segment for each map and set in its type, unless it ends before. The rest stays. */
  private Bytes place(Bytes old) {
    if (old.length() == 0) {
      return old;
    }
    Bytes from = Places.root(Places.type(old));
    Bytes to = from;
    for (String level : Places.type(old).split(",", -1)) {
      if (from.length() < old.length() && (level.startsWith("map<") || level.startsWith("set<"))) {
        to = Places.child(to, recode.apply(Places.segment(old, from.length())));
        from = Places.childToward(old, from.length());
      }
    }
    return Places.moved(old, from, to);
  }

  private static Row with(Row row, Bytes place, Bytes value) {
    return new Row(row.key(), place, row.writer(), row.counter(), value, row.stamp());
  }
}
