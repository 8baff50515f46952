package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Trace;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.peer.Peers;
import dev.troupe.state.read.Reader;
import dev.troupe.state.read.Scan;
import dev.troupe.state.replica.StoreQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/**
 * Removes the {@linkplain Trace traces} that their writers have left, by dying or by giving up.
 *
 * <p>Invariant: a trace goes only after each home of its shard has said that its dots are removed.
 * The first home asks, and repair tells the others.
 */
public final class Orphans {
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(5);
  private static final int TRACES_PER_SWEEP = 4096;
  private static final int WEIGHT_OF_A_LOOK = 256;

  private final Peers peers;
  private final StoreQueue queue;
  private final Reader reader;
  private final int copies;
  private final Alarm nextSweep;

  /** It leaves a shard alone while that has fewer homes in reach than {@code copies}. */
  public Orphans(Host<?> host, Peers peers, StoreQueue queue, Reader reader, int copies) {
    this.peers = peers;
    this.queue = queue;
    this.reader = reader;
    this.copies = copies;
    nextSweep = new Alarm(host, BETWEEN_SWEEPS, this::sweep);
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
              store -> store.rows().traces(key -> due.get(view.shardOf(key)), TRACES_PER_SWEEP),
              traces -> askAbout(traces, view),
              () -> {});
    }
  }

  private boolean isDue(int shard) {
    List<Member> homes = peers.homesInReach(shard);
    return homes.size() >= copies && homes.getFirst().id().equals(peers.self());
  }

  private void askAbout(List<Row> traces, View view) {
    var byShard = new TreeMap<Integer, List<Row>>();
    for (Row trace : traces) {
      int shard = view.shardOf(Trace.subject(trace.key()));
      byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(trace);
    }
    byShard.forEach((shard, some) -> ask(shard, List.copyOf(view.group(shard).homes()), some));
  }

  /** Asks one home after another, and each about the traces that those before it are done with. */
  private void ask(int shard, List<String> homes, List<Row> traces) {
    if (traces.isEmpty()) {
      return;
    }
    if (homes.isEmpty()) {
      var erasure = new Delta(shard, List.of(), Dots.of(traces).encode());
      queue.repair().change(traces.size(), store -> store.merge(erasure), _ -> {}, () -> {});
      return;
    }
    var named = new Dots();
    traces.forEach(trace -> named.addAll(Trace.dots(trace)));
    Scan.all(Trace.subject(traces.getFirst().key()), Trace.ROOT)
        .probe(
            reader,
            homes.getFirst(),
            named,
            removed ->
                ask(
                    shard,
                    homes.subList(1, homes.size()),
                    traces.stream()
                        .filter(trace -> removed.containsAll(Trace.dots(trace)))
                        .toList()));
  }
}
