package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Shards;
import dev.troupe.cluster.view.View;
import dev.troupe.log.blocks.Reads;
import dev.troupe.log.store.Entries;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.Mark;
import dev.troupe.process.Bytes;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads and lists records from any node, and in the end looks for them on the disks. */
final class Readers {
  private final Simulation simulation;

  private final List<Transcript> transcripts;
  private final String prefix;
  private final int shards;
  private final Set<Transcript> readSinceHealed = new LinkedHashSet<>();

  Readers(Simulation simulation, List<Transcript> transcripts, String prefix, int shards) {

    this.simulation = simulation;

    this.transcripts = transcripts;
    this.prefix = prefix;
    this.shards = shards;
  }

  void act() {
    double draw = simulation.random().nextDouble();
    Transcript transcript = transcripts.get((int) (transcripts.size() * draw * draw));
    if (simulation.random().nextInt(5) == 0) {
      list(shardOf(transcript));
    } else if (!transcript.isEmpty()) {
      read(transcript, () -> {});
    }
  }

  /** Every block must have come home, and be readable. */
  void checkProgress() {
    View view = simulation.nodes().getFirst().view().orElseThrow();
    for (SimulatedNode node : simulation.nodes()) {
      check(Lags.of(node).seats().protocol.shardsInRepair() == 0, "%s still repairs", node);
    }
    List<Transcript> used = transcripts.stream().filter(it -> !it.isEmpty()).toList();
    used.stream()
        .filter(it -> !readSinceHealed.contains(it))
        .forEach(it -> read(it, () -> readSinceHealed.add(it)));
    check(readSinceHealed.containsAll(used), "some logs cannot be read");
    for (Transcript transcript : used) {
      int shard = shardOf(transcript);
      Group group = view.group(shard);
      int whole = 0;
      for (String seat : group.places()) {
        Entries disk = LogDisk.of(simulation.machine(seat)).recovered();
        if (group.homes().contains(seat)) {
          whole += transcript.checkHome(seat, disk, shard) ? 1 : 0;
        } else {
          transcript.checkSpare(seat, disk, shard);
        }
      }
      check(whole == Group.HOMES, "%s is whole on %d homes", transcript.name, whole);
    }
  }

  private void read(Transcript transcript, Runnable then) {
    var node = Lags.of(simulation.pick(simulation.nodes())).seats();
    Fetch fetch = transcript.anyFetch();
    var result = new CompletableFuture<Reads.Found>();
    var _ =
        result.thenAccept(
            found -> {
              simulation.count("reads of records");
              simulation.guard(() -> transcript.onRead(fetch, found));
              then.run();
            });
    node.execute(() -> node.protocol.reads.fetch(transcript.name, fetch, result));
  }

  private void list(int shard) {
    var node = Lags.of(simulation.pick(simulation.nodes())).seats();
    List<Transcript> owed =
        transcripts.stream().filter(it -> shardOf(it) == shard && !it.isEmpty()).toList();
    List<Long> lasts = owed.stream().map(Transcript::last).toList();
    var result = new CompletableFuture<List<Reads.Listed>>();
    var _ = result.thenAccept(all -> simulation.guard(() -> onListed(owed, lasts, all)));
    node.execute(
        () -> node.protocol.reads.list(shard, Bytes.copyOf(prefix.getBytes(UTF_8)), result));
  }

  private void onListed(List<Transcript> owed, List<Long> lasts, List<Reads.Listed> all) {
    simulation.count("lists of names");
    Map<String, Reads.Listed> byName = new HashMap<>();
    all.forEach(it -> byName.put(new String(it.entry().name().toArray(), UTF_8), it));
    for (int i = 0; i < owed.size(); i++) {
      Transcript transcript = owed.get(i);
      check(byName.containsKey(transcript.name), "%s is not listed", transcript.name);
      Reads.Listed listed = Objects.requireNonNull(byName.get(transcript.name));
      Chain chain = Objects.requireNonNull(listed.entry().head().chain());
      Block newest = chain.newest();
      transcript.checkReaches(newest.last(), lasts.get(i));
      Mark sure = listed.isDecided() ? newest.end() : newest.start();
      transcript.confirm(chain.epoch(), sure);
    }
  }

  private int shardOf(Transcript transcript) {
    return Shards.of(transcript.name, shards);
  }
}
