package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Retirement;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.FactStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Has the homes forget the writers that have ended and have left no row. The first home of a shard
 * writes a {@link Retirement}. Each home forgets its dots once it is ripe, and does not learn them
 * again while it stands. It goes at a later horizon.
 *
 * <p>Invariant: no dot of a member's writer is forgotten, since that member may expect to find it.
 */
public final class Retirements {
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(5);
  private static final int SHARDS_PER_JOB = 32;
  private static final int MOST_ROWS = 64;
  private static final int MOST_INTENTS = 4096;

  /**
   * Each start leaves two writers. Fewer than one restart of all leaves are not worth a horizon.
   */
  private static final int WRITERS_PER_MEMBER = 2;

  /** A shard has one row at a time that is not ripe, and a heal may have to bring it: 6 KB. */
  private static final int WRITERS_PER_ROW = 512;

  private final StatePeers peers;
  private final Holders holders;
  private final StoreQueue queue;
  private final DotAllocator dotAllocator;
  private final OnDemandTimer nextSweep;

  /** By shard, the horizon at which its rows were first found ripe. For the store's jobs. */
  private final Map<Integer, Long> ripeAt = new HashMap<>();

  private String[] keys = {};
  private long newest = -1;

  /** It sends nothing itself. */
  public Retirements(Host<?> host, StatePeers peers, Holders holders, StoreQueue queue) {
    this.peers = peers;
    this.holders = holders;
    this.queue = queue;
    dotAllocator = new DotAllocator(host.random().nextLong(), false);
    nextSweep = new OnDemandTimer(host, BETWEEN_SWEEPS, () -> sweepFrom(0));
  }

  /** Sets the first sweep. */
  public void start() {
    nextSweep.set();
  }

  /** Whether a retirement is waiting to become ripe. */
  public boolean wantsHorizon() {
    return newest >= peers.view().horizon().earlier();
  }

  private void sweepFrom(int first) {
    View view = peers.view();
    int end = Math.min(first + SHARDS_PER_JOB, view.groups().size());
    LongPredicate running = holders.runningWriters().orElse(null);
    if (first >= end || running == null) {
      nextSweep.set();
      return;
    }
    keys = keys.length == 0 ? Retirement.keys(view) : keys;
    int[] shards = IntStream.range(first, end).filter(peers::isHome).toArray();
    var sweep = new Sweep(view, running, keys);
    queue
        .repair()
        .change(
            SHARDS_PER_JOB,
            store -> IntStream.of(shards).mapToLong(it -> sweep.over(store, it)).max().orElse(-1),
            found -> {
              newest = Math.max(newest, found);
              sweepFrom(end);
            },
            nextSweep::set);
  }

  private final class Sweep {
    private final View view;
    private final LongPredicate running;
    private final String[] keys;
    private final String self = peers.self().name();

    Sweep(View view, LongPredicate running, String[] keys) {
      this.view = view;
      this.running = running;
      this.keys = keys;
    }

    /** Returns the view of the shard's newest retirement that is not ripe, or -1. */
    long over(FactStore store, int shard) {
      List<Row> rows =
          store
              .rows()
              .within(shard, keys[shard], Retirement.ROOT, Bytes.EMPTY, MOST_ROWS, true)
              .rows();
      var ripe = new Dots();
      long unripe = -1;
      for (Row row : rows) {
        Retirement retirement = Retirement.of(row);
        if (retirement.isRipe(view.horizon())) {
          ripe.addAll(Dots.decode(retirement.dots()));
        } else {
          unripe = Math.max(unripe, retirement.view());
        }
      }
      store.retire(shard, ripe.ofWriters(running.negate()));
      if (unripe >= 0 || !view.group(shard).homes().getFirst().equals(self)) {
        ripeAt.remove(shard);
        return unripe;
      }
      long passed = view.horizon().passed();
      if (!rows.isEmpty() && ripeAt.computeIfAbsent(shard, _ -> passed) < passed) {
        store.merge(new Delta(shard, List.of(), Dots.of(rows).encode()));
        ripeAt.remove(shard);
      }
      return retireMore(store, shard) ? view.number() : -1;
    }

    private boolean retireMore(FactStore store, int shard) {
      int least = WRITERS_PER_MEMBER * view.members().size();
      Dots spent = store.causalContext(shard).withoutRows(running.negate(), WRITERS_PER_ROW);
      if (spent.writerCount() >= least) {
        // A removal intent goes only once the homes say that its dots are removed.
        for (Row intent : store.rows().intents(key -> view.shardOf(key) == shard, MOST_INTENTS)) {
          spent.removeAll(RemovalIntent.dots(intent));
        }
      }
      if (spent.writerCount() < least) {
        return false;
      }
      Row row =
          new Retirement(view.number(), spent.encode()).toRow(dotAllocator, shard, keys[shard]);
      store.merge(new Delta(shard, List.of(row), Bytes.EMPTY));
      return true;
    }
  }
}
