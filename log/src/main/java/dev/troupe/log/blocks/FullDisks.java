package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Shards;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Space;
import dev.troupe.process.NodeId;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which shards have a home that wants no more records. Holders refuse them before they have an
 * offset. Seats refuse nothing, since a commit cannot fail, so they say it while they have room.
 */
public final class FullDisks {
  private static final Logger LOG = LoggerFactory.getLogger(FullDisks.class);

  private record Refusing(int shards, BitSet which) {}

  private final Host<LogMessage> host;
  private final LogSeats seats;
  private final Set<NodeId> peers = new LinkedHashSet<>();
  private final Set<NodeId> full = new HashSet<>();
  private volatile Refusing refusing = new Refusing(0, new BitSet());
  private volatile boolean isFull;

  public FullDisks(Host<LogMessage> host, LogSeats seats) {
    this.host = host;
    this.seats = seats;
    peers.add(host.self().id());
  }

  /** Thread-safe. */
  public boolean refuses(String name) {
    Refusing now = refusing;
    return !now.which().isEmpty() && now.which().get(Shards.of(name, now.shards()));
  }

  /** Whether this node's own disk is. Thread-safe. */
  public boolean isFull() {
    return isFull;
  }

  public void onOwnSpace(boolean isFullNow) {
    if (isFullNow != isFull) {
      isFull = isFullNow;
      peers.forEach(peer -> host.send(peer, Lane.LIVE, new Space(isFullNow)));
      if (isFullNow) {
        LOG.warn(
            "The logs have reached log-disk-mb, or their disk is nearly full. Durable topics that are stored here refuse posts until there is room");
      } else {
        LOG.info("The logs have room again");
      }
    }
  }

  public void onSpace(NodeId of, Space space) {
    if (space.isFull() ? full.add(of) : full.remove(of)) {
      review();
    }
  }

  public void onPeerUp(NodeId peer) {
    peers.add(peer);
    if (isFull) {
      host.send(peer, Lane.LIVE, new Space(true));
    }
  }

  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
    onSpace(peer, new Space(false));
  }

  /** Call it whenever the seats have changed. */
  public void review() {
    var which = new BitSet();
    for (int shard = 0; shard < seats.shards() && !full.isEmpty(); shard++) {
      which.set(
          shard, seats.roster(shard).homes().stream().anyMatch(it -> full.contains(it.node())));
    }
    refusing = new Refusing(seats.shards(), which);
  }
}
