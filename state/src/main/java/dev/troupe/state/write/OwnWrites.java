package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Baseline;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Trace;
import java.util.HashMap;
import java.util.Map;

/**
 * The dots of this node's acknowledged rows, which are about one run for each shard. They are kept
 * in memory, so that a removal can check its witnesses against them whatever became of any disk.
 */
final class OwnWrites {
  private final Mint mint;
  private final Map<Integer, Dots> byShard = new HashMap<>();

  OwnWrites(Mint mint) {
    this.mint = mint;
  }

  void onAcknowledged(Delta delta) {
    for (Row row : delta.rows()) {
      if ((Trace.is(row) || Baseline.is(row)) && !mint.isOwn(row.writer())) {
        continue;
      }
      Dots dots = byShard.computeIfAbsent(delta.shard(), _ -> new Dots());
      dots.add(row.writer(), row.counter());
    }
  }

  /** Those in a shard, encoded. */
  Bytes in(int shard) {
    Dots dots = byShard.get(shard);
    return dots == null ? Bytes.EMPTY : dots.encode();
  }
}
