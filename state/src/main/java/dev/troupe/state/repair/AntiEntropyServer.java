package dev.troupe.state.repair;

import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Outline;
import dev.troupe.state.crdt.OutlineDigest;
import dev.troupe.state.message.Holding;
import dev.troupe.state.message.StateMessage.Census;
import dev.troupe.state.message.StateMessage.Holdings;
import dev.troupe.state.message.StateMessage.Pull;
import dev.troupe.state.message.StateMessage.Supplies;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.StoreStamp.Content;
import dev.troupe.state.store.Supply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntPredicate;

/** Answers the homes that ask what this node holds, and for the facts that they lack. */
public final class AntiEntropyServer {
  /** After a heal a hundred homes ask for their hints at once, and most get a handful. */
  private static final int LIKELY_WEIGHT_OF_HINTS = 256;

  private final StatePeers peers;
  private final StoreQueue queue;
  private final RepairTraffic traffic;
  private final IntPredicate caughtUp;

  /** {@code caughtUp} tells the shards for which this node answers reads. */
  public AntiEntropyServer(
      StatePeers peers, StoreQueue queue, RepairTraffic traffic, IntPredicate caughtUp) {
    this.peers = peers;
    this.queue = queue;
    this.traffic = traffic;
    this.caughtUp = caughtUp;
  }

  /** Tells the hash of each shard asked for. */
  public void onCensus(NodeId from, Census census) {
    long view = peers.view().number();
    boolean isWhole = queue.content() == Content.WHOLE;
    var served = new HashSet<>(census.shards().stream().filter(caughtUp::test).toList());
    queue
        .repair()
        .run(
            1,
            store ->
                census.shards().stream()
                    .map(
                        shard ->
                            new Holding(
                                shard, store.causalContext(shard).hash(), served.contains(shard)))
                    .toList(),
            holdings -> traffic.send(from, new Holdings(view, isWhole, holdings)),
            () -> traffic.send(from, new Holdings(0, false, List.of())));
  }

  /** Sends as many of the missing facts as fit one answer. */
  public void onPull(NodeId from, Pull pull) {
    long view = peers.view().number();
    boolean isWhole = queue.content() == Content.WHOLE;
    List<Integer> served =
        pull.wants().stream().map(Pull.Want::shard).filter(caughtUp::test).toList();
    queue
        .repair()
        .run(
            served.isEmpty() ? LIKELY_WEIGHT_OF_HINTS : pull.weight(),
            store -> supply(store, pull.wants(), pull.weight()),
            supplies -> {
              traffic.noteSupplies(supplies);
              traffic.send(
                  from, new Supplies(view, queue.stamp().view(), isWhole, supplies, served));
            },
            () -> traffic.send(from, new Supplies(0, 0, false, List.of(), List.of())));
  }

  private static List<Supply> supply(FactStore store, List<Pull.Want> wants, int weight) {
    var supplies = new ArrayList<Supply>();
    int taken = 0;
    int bytes = 0;
    for (int i = 0; i < wants.size() && !Supply.isFull(taken, bytes, weight); i++) {
      int room = weight - taken;
      Pull.Want want = wants.get(i);
      Outline outline = Outline.decode(want.outline());
      supplies.add(
          want.digest().length() == 0
              ? store.supply(want.shard(), outline, room)
              : store.supply(want.shard(), outline, OutlineDigest.decode(want.digest()), room));
      taken += supplies.getLast().facts().weight();
      bytes += supplies.getLast().facts().bytes();
    }
    return List.copyOf(supplies);
  }
}
