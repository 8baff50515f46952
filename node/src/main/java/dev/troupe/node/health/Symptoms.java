package dev.troupe.node.health;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks at a node's disk, links and cores once a second, and says whether any has been bad for
 * long.
 */
final class Symptoms {
  static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private static final long SLOW_SYNC = Duration.ofMillis(250).toNanos();
  private static final int SLOW_LOOKS = 5;

  /** A node whose own timer is so late is busy, and its syncs may only seem slow. */
  private static final long LATE = Duration.ofMillis(100).toNanos();

  /**
   * A link is bad if it was poor in so many of the last looks. A cut or a reset lasts for fewer.
   */
  private static final int POOR_LOOKS = 4;

  private static final int LAST_LOOKS = (1 << 8) - 1;
  private static final int LAST_TWO = 0b11;

  /** Admission keeps the queues of a node that is short of cores at about this. */
  private static final long BEHIND = Duration.ofMillis(50).toNanos();

  /** A node that is behind and uses more of its cores is overloaded, and any other would be too. */
  private static final double STARVED_BELOW = 0.6;

  /** One that is catching up may be behind with idle cores, unless its host takes so much. */
  private static final double DENIED_FROM = 0.2;

  /** A node that uses more of its cores has no room for a crowd of clients. */
  private static final double FULL_ABOVE = 0.85;

  /**
   * Of the last 16 looks. A collection, a recovery or a busy moment of the host lasts for fewer.
   */
  private static final int STARVED_LOOKS = 10;

  private static final int LAST_LOOKS_AT_CORES = (1 << 16) - 1;

  /** A post passes several such queues, and so cannot be answered in time. */
  private static final long STALLED = Duration.ofMillis(600).toNanos();

  /** Of the last 16 looks. */
  private static final int STALLED_LOOKS = 12;

  private final Host<?> host;
  private final Examination examination;

  /** For each peer, a bit for each look. The newest is the lowest. */
  private final Map<String, Integer> poorLooks = new HashMap<>();

  private volatile Examination.Cores cores = new Examination.Cores(0, 0);
  private long lookedAt;
  private boolean isSyncing;
  private long syncBegan;
  private long lastSync;
  private long recentSync;
  private int slowLooks;
  private int starvedLooks;
  private int stalledLooks;
  private long recentWait;
  private double recentUse;

  Symptoms(Host<?> host, Examination examination) {
    this.host = host;
    this.examination = examination;
  }

  void look() {
    long now = host.nanoTime();
    boolean isBusy = now - lookedAt > BETWEEN_LOOKS.toNanos() + LATE;
    lookedAt = now;
    recentSync = Math.max(syncNanos(), recentSync - recentSync / 5);
    if (syncNanos() < SLOW_SYNC || examination.isCatchingUp()) {
      slowLooks = 0;
    } else {
      slowLooks = Math.clamp(slowLooks + (isBusy ? -1 : 1), 0, SLOW_LOOKS);
    }
    if (!isSyncing) {
      isSyncing = true;
      syncBegan = now;
      var _ = examination.timeSync().thenAcceptAsync(this::onSynced, host::execute);
    }
    lookAtCores();
    poorLooks.replaceAll((_, looks) -> looks << 1 & LAST_LOOKS);
    poorLooks.values().removeIf(looks -> looks == 0);
  }

  private void lookAtCores() {
    long wait = examination.queueWait().toNanos();
    recentWait += (wait - recentWait) / 4;
    cores = examination.cores();
    recentUse += (cores.used() + cores.denied() - recentUse) / 4;
    boolean isStarved =
        cores.used() < STARVED_BELOW
            && wait >= BEHIND
            && (cores.denied() >= DENIED_FROM || !examination.isCatchingUp());
    starvedLooks = (starvedLooks << 1 | (isStarved ? 1 : 0)) & LAST_LOOKS_AT_CORES;
    stalledLooks =
        starvedLooks == 0 ? 0 : stalledLooks << 1 | (isStarved && wait >= STALLED ? 1 : 0);
  }

  /** Between the last two looks. Thread-safe. */
  Examination.Cores cores() {
    return cores;
  }

  /** Whether it has long been too far behind to serve its clients, and still is. */
  boolean isStalled() {
    return Integer.bitCount(stalledLooks & LAST_LOOKS_AT_CORES) >= STALLED_LOOKS
        && isAcute(Ailment.STALLS);
  }

  /** Whether it has lately been behind, or has had hardly an idle core. */
  boolean isFull() {
    return recentWait >= BEHIND || recentUse > FULL_ABOVE;
  }

  /** The mean of the last few looks. */
  long recentWaitNanos() {
    return recentWait;
  }

  /**
   * Whether it has shown in the last two looks. A node whose links have mended gets its answers
   * only then, and must not begin to rest from what is over.
   */
  boolean isAcute(Ailment ailment) {
    return switch (ailment) {
      case LINK ->
          2 * poorLooks.values().stream().filter(it -> (it & LAST_TWO) != 0).count()
              > poorLooks.size();
      case CORES -> (starvedLooks & LAST_TWO) != 0;
      case STALLS -> (stalledLooks & LAST_TWO) != 0;
      case DISK -> slowLooks > 0;
    };
  }

  void onPoorLink(String peer) {
    poorLooks.merge(peer, 1, (looks, newest) -> looks | newest);
  }

  /** How long the last sync took, or the one under way has taken if that is longer. */
  long syncNanos() {
    return isSyncing ? Math.max(lastSync, host.nanoTime() - syncBegan) : lastSync;
  }

  /** Like {@link #syncNanos}, but a slow one fades over some looks, since nodes recover in turn. */
  long recentSyncNanos() {
    return Math.max(recentSync, syncNanos());
  }

  /** One bad link may be the fault of either end, so it takes most of them. */
  @Nullable Ailment ailment(Set<String> members) {
    if (wereMostPoor(members, POOR_LOOKS)) {
      return Ailment.LINK;
    }
    if (slowLooks == SLOW_LOOKS) {
      return Ailment.DISK;
    }
    return Integer.bitCount(starvedLooks) >= STARVED_LOOKS ? Ailment.CORES : null;
  }

  /** Of several nodes that fall ill together, some are a look or two behind the first. */
  boolean mayHaveBadLink(Set<String> members) {
    return wereMostPoor(members, POOR_LOOKS / 2);
  }

  private boolean wereMostPoor(Set<String> members, int looks) {
    long bad =
        members.stream()
            .filter(peer -> Integer.bitCount(poorLooks.getOrDefault(peer, 0)) >= looks)
            .count();
    return 2 * bad > members.size() - 1;
  }

  private void onSynced(Duration took) {
    isSyncing = false;
    lastSync = took.toNanos();
  }
}
