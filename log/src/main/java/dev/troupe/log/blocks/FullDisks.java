package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Roster;
import dev.troupe.cluster.view.Shards;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Space;
import dev.troupe.process.NodeId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How large the logs of each shard may grow on the room that its disks have left. Holders refuse
 * records before they have an offset. Seats refuse nothing, since a commit cannot fail, so they say
 * it while they have room.
 *
 * <p>A disk lets a log take three times what is still free. So the largest logs are refused first,
 * and each leaves a quarter of what it has found to the others. A shard goes by the third of its
 * disks, since its records need only three.
 */
public final class FullDisks {
  private static final Logger LOG = LoggerFactory.getLogger(FullDisks.class);
  private static final int TIMES_THE_FREE = 3;

  /** A change by less than this part is not worth telling. */
  private static final int SLACK = 16;

  /** So far a full disk may go into its reserve, to keep amended logs readable. */
  private static final long OVERDRAFT_BYTES = 32 << 20;

  /** {@code least} is that of all shards. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Limits(long least, long[] byShard) {}

  private final Host<LogMessage> host;
  private final LogSeats seats;
  private final Set<NodeId> peers = new LinkedHashSet<>();
  private final Map<NodeId, Long> told = new HashMap<>();
  private volatile Limits limits = new Limits(Long.MAX_VALUE, new long[0]);
  private volatile long own = Long.MAX_VALUE;
  private long freeBytes;

  public FullDisks(Host<LogMessage> host, LogSeats seats) {
    this.host = host;
    this.seats = seats;
    peers.add(host.self().id());
  }

  /** Whether a log of this size is to take no more records. Thread-safe. */
  public boolean refuses(String name, long bytes) {
    Limits now = limits;
    return bytes >= now.least() && bytes >= now.byShard()[Shards.of(name, now.byShard().length)];
  }

  /** Whether this node's own disk is. Thread-safe. */
  public boolean isFull() {
    return own == 0;
  }

  boolean mayOverdraw() {
    return freeBytes > -OVERDRAFT_BYTES;
  }

  /** Whether that node wants no more records. */
  public boolean isFull(NodeId node) {
    return told.getOrDefault(node, Long.MAX_VALUE) == 0;
  }

  /** A log may outgrow what was last told, so it is never told more than its share of the whole. */
  public void onOwnSpace(long usedBytes, long freeBytes) {
    this.freeBytes = freeBytes;
    double share = ((double) usedBytes + freeBytes) * TIMES_THE_FREE / (TIMES_THE_FREE + 1);
    long most = (long) Math.max(0, Math.min(share, (double) TIMES_THE_FREE * freeBytes));
    if (most == 0 && !isFull()) {
      LOG.warn(
          "The logs have reached log-disk-mb, or their disk is nearly full. Durable topics that have no three other disks refuse messages until there is room");
    } else if (most > 0 && isFull()) {
      LOG.info("The logs have room again");
    }
    if (Math.abs(most - own) > own / SLACK && Math.min(most, own) < KeptLimits.UNLIMITED) {
      own = most;
      peers.forEach(peer -> host.send(peer, Lane.LIVE, new Space(most)));
    }
  }

  public void onSpace(NodeId of, Space space) {
    told.put(of, space.mostBytes());
    review();
  }

  public void onPeerUp(NodeId peer) {
    peers.add(peer);
    if (own != Long.MAX_VALUE) {
      host.send(peer, Lane.LIVE, new Space(own));
    }
    review();
  }

  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
    told.remove(peer);
    review();
  }

  /** Call it whenever the seats have changed. */
  public void review() {
    var byShard = new long[told.isEmpty() ? 0 : seats.shards()];
    Arrays.setAll(byShard, shard -> mostOf(seats.roster(shard)));
    limits = new Limits(Arrays.stream(byShard).min().orElse(Long.MAX_VALUE), byShard);
  }

  /** If fewer than three seats are in reach, the records will need all of those. */
  private long mostOf(Roster roster) {
    long[] rising =
        roster.seats().subList(0, roster.counted()).stream()
            .filter(seat -> peers.contains(seat.node()))
            .mapToLong(seat -> told.getOrDefault(seat.node(), Long.MAX_VALUE))
            .sorted()
            .toArray();
    return rising.length == 0 ? Long.MAX_VALUE : rising[Math.max(0, rising.length - Group.HOMES)];
  }
}
