package dev.troupe.state.replica;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.View;
import dev.troupe.state.crdt.PresenceOwner;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import java.time.Duration;
import java.util.stream.IntStream;

/** Removes the presence entries of nodes whose start is over. Every home does so by itself. */
public final class PresenceSweeper {
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(5);
  private static final int ROWS_PER_JOB = 256;
  private static final int SHARDS_PER_JOB = 16;

  private final StatePeers peers;
  private final StoreQueue queue;
  private final OnDemandTimer nextSweep;

  /** It sweeps again and again, since repair may bring more of such rows at any time. */
  public PresenceSweeper(Host<?> host, StatePeers peers, StoreQueue queue) {
    this.peers = peers;
    this.queue = queue;
    nextSweep = new OnDemandTimer(host, BETWEEN_SWEEPS, () -> sweepFrom(0));
  }

  /** Sets the first sweep. */
  public void start() {
    nextSweep.set();
  }

  private void sweepFrom(int first) {
    View view = peers.view();
    int[] shards =
        IntStream.range(first, view.groups().size())
            .filter(peers::isHome)
            .limit(SHARDS_PER_JOB)
            .toArray();
    if (shards.length == 0) {
      nextSweep.set();
      return;
    }
    int end = shards[shards.length - 1] + 1;
    queue
        .clients()
        .change(
            ROWS_PER_JOB,
            store -> {
              int room = ROWS_PER_JOB;
              for (int shard : shards) {
                room -= store.expire(shard, row -> PresenceOwner.hasEnded(row, view), room);
              }
              return room > 0;
            },
            finished -> sweepFrom(finished ? end : first),
            nextSweep::set);
  }
}
