package dev.troupe.state.replica;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.CloseShares;
import dev.troupe.state.message.StateMessage.SharesClosed;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.KeyChange;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Removes the {@linkplain Baseline baselines} that can no longer matter. A home that gets a new one
 * asks the share's writer to close the share, and the writer answers with the dots that the share's
 * later rows may have. If that start of the writer's node has ended, the baseline stays: a later
 * row may still lie on some disk out of reach.
 *
 * <p>Invariant: a home removes a share's baselines only if the share is closed, and the home has
 * seen all those dots, and has no row of the share. The removal travels only by repair, and so
 * together with the removal of those rows.
 */
public final class Baselines {
  /** Beyond this the oldest questions are given up, and their baselines stay. */
  private static final int MAX_UNANSWERED = 100_000;

  private final StatePeers peers;
  private final StoreQueue queue;
  private final BatchingOutbox<Row> requests;
  private final LinkedHashMap<Share, Row> unanswered = new LinkedHashMap<>();

  /** With nothing asked yet. */
  public Baselines(Host<StateMessage> host, StatePeers peers, StoreQueue queue) {
    this.peers = peers;
    this.queue = queue;
    requests =
        new BatchingOutbox<>(host, (to, rows) -> host.send(to, Lane.LIVE, new CloseShares(rows)));
  }

  /** Asks about the baselines among what a turn has added. */
  public void onCommitted(List<KeyChange> changes) {
    for (KeyChange change : changes) {
      for (Row row : change.added()) {
        if (Baseline.is(row) && isHomeOf(Baseline.share(row))) {
          unanswered.put(Baseline.share(row), row);
          if (unanswered.size() > MAX_UNANSWERED) {
            unanswered.pollFirstEntry();
          }
          peers.named(Share.node(row)).ifPresent(writer -> ask(writer, row));
        }
      }
    }
  }

  /** Asks again what a node has not answered on its last stream. */
  public void onPeerUp(NodeId peer) {
    for (Row baseline : unanswered.values()) {
      if (Share.node(baseline).equals(peer.name())) {
        ask(peer, baseline);
      }
    }
  }

  private void ask(NodeId writer, Row baseline) {
    requests.add(writer, baseline, Delta.weight(1, baseline.bytes()));
  }

  /** A writer will add no more rows to some shares. */
  public void onClosed(SharesClosed answer) {
    answer.unknown().forEach(unanswered::remove);
    answer.entries().forEach(entry -> unanswered.remove(entry.share()));
    List<SharesClosed.Entry> entries =
        answer.entries().stream().filter(entry -> peers.isHome(entry.shard())).toList();
    queue
        .repair()
        .run(
            entries.size(),
            store -> entries.stream().map(entry -> erasure(store, entry)).toList(),
            this::erase,
            () -> {});
  }

  /** It will not answer. */
  public void onPeerDown(NodeId peer) {
    requests.discard(peer);
  }

  private static Delta erasure(FactStore store, SharesClosed.Entry entry) {
    int shard = entry.shard();
    boolean isSpent =
        store.causalContext(shard).unseenAmong(Dots.decode(entry.laterDots())).isEmpty()
            && store.rows().of(shard, entry.share()).isEmpty();
    List<Row> baselines = isSpent ? store.rows().baselines(shard, entry.share()) : List.of();
    return new Delta(shard, List.of(), Dots.of(baselines).encode());
  }

  private void erase(List<Delta> erasures) {
    List<Delta> due =
        erasures.stream()
            .filter(erasure -> erasure.removed().length() > 0 && peers.isHome(erasure.shard()))
            .toList();
    if (!due.isEmpty()) {
      queue
          .repair()
          .change(
              due.size(), store -> due.stream().mapToInt(store::merge).sum(), _ -> {}, () -> {});
    }
  }

  private boolean isHomeOf(Share share) {
    return peers.hasJoined() && peers.isHome(peers.view().shardOf(share.key()));
  }
}
