package dev.troupe.node.health;

import dev.troupe.node.health.Examination.Cores;
import java.time.Duration;

/**
 * Whether a node lacks cores, by one look a second. Each {@code Looks} has a bit for each, and the
 * newest is the lowest.
 *
 * <p>A node is <i>squeezed</i> while others have much of its cores and few are idle. If work waits
 * too, it still keeps up, and has the cores to give some away. Once it is <i>starved</i> it has
 * not.
 */
final class CoreSymptoms {
  /** Admission keeps the queues of a node that is short of cores at about this. */
  static final long BEHIND = Duration.ofMillis(50).toNanos();

  /** A node that is behind and uses more of its cores is overloaded, and any other would be too. */
  private static final double STARVED_BELOW = 0.6;

  /** One that is catching up may be behind with idle cores, unless others take so much. */
  private static final double DENIED_FROM = 0.2;

  /** A node that uses more of its cores has no room for a crowd of clients. */
  private static final double FULL_ABOVE = 0.85;

  /**
   * Of the last 16 looks. A collection, a recovery or a busy moment of the host lasts for fewer.
   */
  private static final int STARVED_LOOKS = 10;

  /** A post passes several such queues, and so cannot be answered in time. */
  private static final long STALLED = Duration.ofMillis(600).toNanos();

  /** Of the last 16 looks. */
  private static final int STALLED_LOOKS = 12;

  /** The kernel and a machine's other programs take a tenth in any case. */
  private static final double SQUEEZED_FROM = 0.25;

  /** Threads queue for cores long before none is idle. */
  private static final double LITTLE_ROOM = 0.25;

  /** A post passes a dozen queues, and with enough cores each takes a millisecond. */
  private static final long LATE = Duration.ofMillis(5).toNanos();

  /** Of the last 8 looks. */
  private static final int LATE_LOOKS = 4;

  /** What is denied to a nearly idle node says little. */
  private static final double MOST_GROWTH = 2;

  private static final int LAST_SIXTEEN = (1 << 16) - 1;
  private static final int LAST_EIGHT = (1 << 8) - 1;
  private static final int LAST_FOUR = 0b1111;
  private static final int LAST_TWO = 0b11;

  private volatile Cores cores = new Cores(0, 0);
  private int starvedLooks;
  private int stalledLooks;
  private int squeezedLooks;
  private int lateLooks;
  private long recentWait;
  private double recentUse;
  private double recentDenial;

  void look(long wait, Cores next, boolean isCatchingUp) {
    cores = next;
    recentWait += (wait - recentWait) / 4;
    recentUse += (next.used() - recentUse) / 4;
    recentDenial += (next.denied() - recentDenial) / 4;
    boolean isStarved =
        next.used() < STARVED_BELOW
            && wait >= BEHIND
            && (next.denied() >= DENIED_FROM || !isCatchingUp);
    starvedLooks = (starvedLooks << 1 | (isStarved ? 1 : 0)) & LAST_SIXTEEN;
    stalledLooks =
        starvedLooks == 0 ? 0 : stalledLooks << 1 | (isStarved && wait >= STALLED ? 1 : 0);
    boolean isSqueezed = isSqueezed(next);
    squeezedLooks = squeezedLooks << 1 | (isSqueezed ? 1 : 0);
    lateLooks = lateLooks << 1 | (isSqueezed && wait >= LATE ? 1 : 0);
  }

  private static boolean isSqueezed(Cores cores) {
    return cores.denied() >= SQUEEZED_FROM && cores.idle() < LITTLE_ROOM;
  }

  /** Between the last two looks. Thread-safe. */
  Cores cores() {
    return cores;
  }

  /** In any of the last few looks. */
  boolean isSqueezed() {
    return (squeezedLooks & LAST_FOUR) != 0;
  }

  /**
   * Whether it would be squeezed now, if it used so much of its cores. A host takes time only from
   * a core that wants to run, so it would take more than it does.
   */
  boolean wouldBeSqueezedBy(double use) {
    double growth = use > recentUse ? use / Math.max(recentUse, use / MOST_GROWTH) : 1;
    return isSqueezed(new Cores(use, growth * recentDenial));
  }

  boolean isStarved() {
    return Integer.bitCount(starvedLooks) >= STARVED_LOOKS;
  }

  /** Whether it is starved, or work has waited for some seconds while it was squeezed. */
  boolean lacksCores() {
    return isStarved() || Integer.bitCount(lateLooks & LAST_EIGHT) >= LATE_LOOKS;
  }

  /** Whether a lack has shown in the last two looks. */
  boolean isAcute() {
    return ((starvedLooks | lateLooks) & LAST_TWO) != 0;
  }

  /** Whether none has shown in the last few. */
  boolean keepsUp() {
    return ((starvedLooks | lateLooks) & LAST_FOUR) == 0;
  }

  /** Whether it has long been too far behind to serve its clients, and still is. */
  boolean isStalled() {
    return Integer.bitCount(stalledLooks & LAST_SIXTEEN) >= STALLED_LOOKS
        && (stalledLooks & LAST_TWO) != 0;
  }

  /** Whether it has lately been behind, or has had hardly an idle core. */
  boolean isFull() {
    return recentWait >= BEHIND || recentUse + recentDenial > FULL_ABOVE;
  }

  /** The mean of the last few looks. */
  long recentWaitNanos() {
    return recentWait;
  }

  /** The same. */
  double recentUse() {
    return recentUse;
  }
}
