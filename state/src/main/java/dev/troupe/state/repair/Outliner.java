package dev.troupe.state.repair;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.crdt.OutlineDigest;
import dev.troupe.state.message.Holding;
import dev.troupe.state.message.StateMessage.Pull;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.Supply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Says in a pull what this node has. Each start of a node leaves its writers in the causal contexts
 * for ever. Once those are most of a shard's, a pull has an {@link OutlineDigest}, and outlines
 * only the buckets that anti-entropy servers have asked for in this view: those of the writers that
 * are still at work. An anti-entropy server that asks for more gets them only until it has supplied
 * all.
 */
final class Outliner {
  private static final int BYTES_PER_PULL = 256 << 10;

  private static final int WRITERS_PER_NODE = 2;

  /** A running node has two. With few more than that, a digest is not worth a second round trip. */
  private static final int FEW_WRITERS_PER_MEMBER = 16;

  private final StatePeers peers;

  /** By shard. */
  private final Map<Integer, BitSet> askedFor = new HashMap<>();

  private long view;

  Outliner(StatePeers peers) {
    this.peers = peers;
  }

  /** The store's work that makes a pull for the first few of these shards. */
  Function<FactStore, Pull> pull(Source source, List<Holding> shards) {
    forgetOlderViews();
    int members = Math.max(1, peers.view().members().size());
    int weight = source.weight;
    List<BitSet> buckets =
        shards.stream().map(theirs -> toOutline(source, theirs.shard())).toList();
    return store -> {
      var wants = new ArrayList<Pull.Want>();
      for (int i = 0, bytes = 0; i < shards.size() && bytes < BYTES_PER_PULL; i++) {
        Holding theirs = shards.get(i);
        wants.add(want(store.causalContext(theirs.shard()), theirs, members, buckets.get(i)));
        bytes += wants.getLast().bytes();
      }
      return new Pull(List.copyOf(wants), weight);
    };
  }

  /** Notes the buckets that an anti-entropy server asks for. */
  void onSupply(Source source, Supply supply) {
    if (supply.toOutline().length() > 0) {
      forgetOlderViews();
      BitSet buckets = BitSet.valueOf(supply.toOutline().toArray());
      // More than the running nodes can have written to means that this one has been far behind.
      boolean areFew = buckets.cardinality() <= WRITERS_PER_NODE * peers.view().members().size();
      (areFew ? askedFor : source.askedFor)
          .computeIfAbsent(supply.facts().shard(), _ -> new BitSet())
          .or(buckets);
    }
  }

  private static Pull.Want want(
      CausalContext causalContext, Holding theirs, int members, BitSet outlined) {
    if (!theirs.writers().isEmpty()) {
      return new Pull.Want(theirs.shard(), causalContext.outline(theirs.writers()), Bytes.EMPTY);
    }
    if (causalContext.writerCount() <= FEW_WRITERS_PER_MEMBER * members) {
      return new Pull.Want(theirs.shard(), causalContext.outline(), Bytes.EMPTY);
    }
    // With so many, the hashes take about as much room as the buckets of the running writers.
    int buckets =
        Integer.highestOneBit((int) Math.sqrt(4.0 * members * causalContext.writerCount()));
    OutlineDigest digest = OutlineDigest.of(causalContext, buckets, outlined);
    return new Pull.Want(
        theirs.shard(), causalContext.only(digest::isOutlined).outline(), digest.encode());
  }

  /** A copy, since the store's thread reads it. */
  private BitSet toOutline(Source source, int shard) {
    var buckets = new BitSet(0);
    buckets.or(askedFor.getOrDefault(shard, buckets));
    buckets.or(source.askedFor.getOrDefault(shard, buckets));
    return buckets;
  }

  private void forgetOlderViews() {
    if (view != peers.view().number()) {
      view = peers.view().number();
      askedFor.clear();
    }
  }
}
