package dev.troupe.state.write;

import static java.util.Comparator.comparingInt;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import dev.troupe.state.peer.OnDemandTimer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Gives this node's removals their {@linkplain RemovalIntent removal intents}, and takes those away
 * once they are acknowledged: along with the next removal in the shard, or else soon. If that
 * fails, or this node dies first, the homes see to it.
 */
final class RemovalIntents {
  private static final Duration BEFORE_ERASING = Duration.ofSeconds(1);

  private final WriteCoordinator writer;
  private final DotAllocator dotAllocator;
  private final OnDemandTimer nextErasure;
  private final Map<Integer, Dots> spent = new TreeMap<>();

  RemovalIntents(Host<?> host, WriteCoordinator writer, DotAllocator dotAllocator) {
    this.writer = writer;
    this.dotAllocator = dotAllocator;
    nextErasure = new OnDemandTimer(host, BEFORE_ERASING, this::erase);
  }

  /** The delta that also removes {@code dots}, all of which lie within a scope, and says so. */
  Delta removing(Delta delta, String key, Bytes scope, Dots dots) {
    return removing(delta, key, scope, dots, List.of());
  }

  /** The same for rows that were observed. Each counter's share among them gets a baseline. */
  Delta removingObserved(Delta delta, String key, Bytes scope, List<Row> observed) {
    var newest = new LinkedHashMap<Share, Row>();
    for (Row row : observed) {
      if (Share.isRowOfAny(row)) {
        newest.merge(Share.of(row), row, BinaryOperator.maxBy(comparingInt(Row::counter)));
      }
    }
    var baselines = new ArrayList<Row>();
    for (Row row : newest.values()) {
      long serial = dotAllocator.next(delta.shard());
      baselines.add(
          dotAllocator.row(Baseline.keyFor(key), Baseline.place(row, serial), serial, row.value()));
    }
    return removing(delta, key, scope, Dots.of(observed), baselines);
  }

  private Delta removing(Delta delta, String key, Bytes scope, Dots dots, List<Row> baselines) {
    if (dots.isEmpty()) {
      return delta;
    }
    var rows = new ArrayList<>(delta.rows());
    rows.addAll(baselines);
    rows.add(RemovalIntent.of(dotAllocator, delta.shard(), key, scope, dots, baselines));
    Dots removed = Dots.decode(delta.removed());
    removed.addAll(dots);
    Dots erased = spent.remove(delta.shard());
    if (erased != null) {
      removed.addAll(erased);
    }
    return new Delta(delta.shard(), rows, removed.encode());
  }

  /**
   * The delta that has these rows, and completes the removals whose removal intents were observed.
   * It takes the removal intents along, since it may be left half done itself.
   */
  Delta completing(int shard, List<Row> rows, List<Row> observed) {
    var all = new ArrayList<>(rows);
    var removed = new Dots();
    Dots done = spent.get(shard);
    for (Row intent : observed) {
      if (done == null || !done.contains(intent.writer(), intent.counter())) {
        all.addAll(RemovalIntent.baselines(intent));
        all.add(intent);
        removed.addAll(RemovalIntent.dots(intent));
      }
    }
    return new Delta(shard, all, removed.encode());
  }

  void onAcknowledged(Delta delta) {
    for (Row row : delta.rows()) {
      if (RemovalIntent.is(row)) {
        spent.computeIfAbsent(delta.shard(), _ -> new Dots()).add(row.writer(), row.counter());
        nextErasure.set();
      }
    }
  }

  private void erase() {
    spent.forEach(
        (shard, dots) ->
            writer.writeUnhurried(new Delta(shard, List.of(), dots.encode()), false, (_, _) -> {}));
    spent.clear();
  }
}
