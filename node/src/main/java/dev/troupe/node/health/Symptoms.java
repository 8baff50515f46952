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

  final CoreSymptoms ofCores = new CoreSymptoms();

  private final Host<?> host;
  private final Examination examination;

  /** For each peer, a bit for each look. The newest is the lowest. */
  private final Map<String, Integer> poorLooks = new HashMap<>();

  private long lookedAt;
  private boolean isSyncing;
  private long syncBegan;
  private long lastSync;
  private long recentSync;
  private int slowLooks;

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
    ofCores.look(
        examination.queueWait().toNanos(), examination.cores(), examination.isCatchingUp());
    poorLooks.replaceAll((_, looks) -> looks << 1 & LAST_LOOKS);
    poorLooks.values().removeIf(looks -> looks == 0);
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
      case CORES, STALLS -> ofCores.isAcute();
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
    return ofCores.lacksCores() ? Ailment.CORES : null;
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
