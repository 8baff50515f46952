package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.read.ReadCoordinator;
import dev.troupe.state.read.Scan;
import dev.troupe.state.replica.StoreQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/**
 * Removes the {@linkplain RemovalIntent removal intents} that their writers have left, by dying or
 * by giving up.
 *
 * <p>Invariant: a removal intent goes only after each home of its shard has said that its dots are
 * removed. The first home asks, and repair tells the others.
 */
public final class OrphanedIntents {
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(5);
  private static final int INTENTS_PER_SWEEP = 4096;
  private static final int WEIGHT_OF_A_LOOK = 256;

  private final StatePeers peers;
  private final StoreQueue queue;
  private final ReadCoordinator reader;
  private final int copies;
  private final OnDemandTimer nextSweep;

  /** It leaves a shard alone while that has fewer homes in reach than {@code copies}. */
  public OrphanedIntents(
      Host<?> host, StatePeers peers, StoreQueue queue, ReadCoordinator reader, int copies) {
    this.peers = peers;
    this.queue = queue;
    this.reader = reader;
    this.copies = copies;
    nextSweep = new OnDemandTimer(host, BETWEEN_SWEEPS, this::sweep);
  }

  /** Sets the first sweep. */
  public void start() {
    nextSweep.set();
  }

  private void sweep() {
    nextSweep.set();
    View view = peers.view();
    var due = new BitSet();
    for (int shard = 0; shard < view.groups().size(); shard++) {
      due.set(shard, isDue(shard));
    }
    if (!due.isEmpty()) {
      queue
          .repair()
          .run(
              WEIGHT_OF_A_LOOK,
              store -> store.rows().intents(key -> due.get(view.shardOf(key)), INTENTS_PER_SWEEP),
              intents -> askAbout(intents, view),
              () -> {});
    }
  }

  private boolean isDue(int shard) {
    List<Member> homes = peers.homesInReach(shard);
    return homes.size() >= copies && homes.getFirst().id().equals(peers.self());
  }

  private void askAbout(List<Row> intents, View view) {
    var byShard = new TreeMap<Integer, List<Row>>();
    for (Row intent : intents) {
      int shard = view.shardOf(RemovalIntent.subject(intent.key()));
      byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(intent);
    }
    byShard.forEach((shard, some) -> ask(shard, List.copyOf(view.group(shard).homes()), some));
  }

  /**
   * Asks one home after another, and each about the removal intents that those before it are done
   * with.
   */
  private void ask(int shard, List<String> homes, List<Row> intents) {
    if (intents.isEmpty()) {
      return;
    }
    if (homes.isEmpty()) {
      var erasure = new Delta(shard, List.of(), Dots.of(intents).encode());
      queue.repair().change(intents.size(), store -> store.merge(erasure), _ -> {}, () -> {});
      return;
    }
    var named = new Dots();
    intents.forEach(intent -> named.addAll(RemovalIntent.dots(intent)));
    Scan.all(RemovalIntent.subject(intents.getFirst().key()), RemovalIntent.ROOT)
        .probe(
            reader,
            homes.getFirst(),
            named,
            removed ->
                ask(
                    shard,
                    homes.subList(1, homes.size()),
                    intents.stream()
                        .filter(intent -> removed.containsAll(RemovalIntent.dots(intent)))
                        .toList()));
  }
}
