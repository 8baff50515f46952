package dev.troupe.state.peer;

import dev.troupe.process.NodeId;
import dev.troupe.state.time.StateTiming;
import java.util.HashMap;
import java.util.Map;

/**
 * How long a node may be silent before others are asked in its place.
 *
 * <p>It grows only if most members have lately kept this node waiting. The others would then be no
 * quicker, and asking them too would make all slower still.
 */
public final class Patience {
  private static final long LEAST = StateTiming.HEDGE.toNanos();
  private static final long MOST = StateTiming.SLOW_HEDGE.toNanos();
  private static final long REMEMBERED = StateTiming.SILENCE_REMEMBERED.toNanos();
  private static final int TIMES_THE_USUAL = 3;

  private record Silence(long nanos, long endedAt) {}

  private final StatePeers peers;
  private final Map<NodeId, Silence> longest = new HashMap<>();
  private long reckoned = LEAST;
  private long reckonedAt;

  Patience(StatePeers peers) {
    this.peers = peers;
  }

  /** A node has answered after so long a silence. */
  public void onAnswer(NodeId node, long silence, long now) {
    long nanos = Math.min(silence, Math.ceilDiv(MOST, TIMES_THE_USUAL));
    if (nanos * TIMES_THE_USUAL > LEAST) {
      longest.merge(
          node,
          new Silence(nanos, now),
          (old, last) -> nanos >= old.nanos || now - old.endedAt > REMEMBERED ? last : old);
    }
  }

  /** In nanoseconds, for a request that was made at {@code madeAt}. An old one cannot wait. */
  public long nanos(long madeAt, long now) {
    if (now - madeAt > MOST) {
      return LEAST;
    }
    if (now != reckonedAt) {
      reckonedAt = now;
      longest.values().removeIf(silence -> now - silence.endedAt > REMEMBERED);
      reckoned = Math.clamp(TIMES_THE_USUAL * usualSilence(), LEAST, MOST);
    }
    return reckoned;
  }

  /** The longest that a majority has reached. */
  private long usualSilence() {
    int spare = longest.size() - (peers.membersInReach().size() / 2 + 1);
    return spare < 0
        ? 0
        : longest.values().stream().mapToLong(Silence::nanos).sorted().toArray()[spare];
  }
}
