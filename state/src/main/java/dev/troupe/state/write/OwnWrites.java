package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import java.util.HashMap;
import java.util.Map;

/**
 * The dots of this node's acknowledged rows, which are about one run for each shard. They are kept
 * in memory, so that a removal can check its witnesses against them whatever became of any disk.
 */
final class OwnWrites {
  private final DotAllocator dotAllocator;
  private final Map<Integer, Dots> byShard = new HashMap<>();

  OwnWrites(DotAllocator dotAllocator) {
    this.dotAllocator = dotAllocator;
  }

  void onAcknowledged(Delta delta) {
    for (Row row : delta.rows()) {
      if ((RemovalIntent.is(row) || Baseline.is(row)) && !dotAllocator.isOwn(row.writer())) {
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
