package dev.troupe.topics.runtime;

import dev.troupe.log.runtime.DurableKind;
import dev.troupe.log.runtime.Listed;
import dev.troupe.names.resource.Resources;
import dev.troupe.process.WorkClass;
import dev.troupe.process.spi.TaskEngine;
import java.time.Duration;
import java.util.List;

/**
 * Finds the durable topics that have messages to export and may have no owner, and gets them one.
 * That is a topic whose node was lost or drained while its entity did not run.
 *
 * <p>Each exporting node goes round all shards by itself, from a random one, at a pace that bounds
 * its work. So none depends on another, and more nodes find a topic sooner.
 */
record ExportScanner(String kind, DurableKind<?> logs, Resources names, TaskEngine engine) {
  private static final long BETWEEN_SHARDS = Duration.ofMillis(100).toNanos();
  private static final long FOR_EACH_TOPIC = Duration.ofMillis(1).toNanos();

  void visit(int number) {
    int shards = logs.shards();
    if (shards == 0) {
      goOn(number, List.of());
    } else {
      int shard = Math.floorMod(number, shards);
      var _ =
          logs.list(shard)
              .exceptionally(_ -> List.of())
              .thenAcceptAsync(topics -> goOn(shard + 1, topics), engine);
    }
  }

  private void goOn(int next, List<Listed> topics) {
    for (Listed topic : topics) {
      if (topic.mayHaveMore() || topic.tip().mark() < topic.tip().last()) {
        var _ = WorkClass.RECOVERY.call(() -> names.locate(kind, topic.id(), null));
      }
    }
    long pause = BETWEEN_SHARDS + FOR_EACH_TOPIC * topics.size();
    engine.clock().after(pause, () -> engine.execute(() -> visit(next)));
  }
}
