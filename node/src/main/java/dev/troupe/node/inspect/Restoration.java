package dev.troupe.node.inspect;

import java.time.Duration;
import java.util.Set;

/** Whether this start is on a folder from a backup, which explains what would look like a loss. */
public final class Restoration {
  /** A later loss must not pass for a part of the restore. */
  private static final Duration LONGEST = Duration.ofHours(1);

  private final boolean isRestored;
  private final boolean cameWithState;
  private final boolean cameWithLogs;
  private final long began = System.nanoTime();
  private volatile boolean hasEnded;

  /** The last two say which stores the folder had before this start opened any. */
  public Restoration(boolean isRestored, boolean cameWithState, boolean cameWithLogs) {
    this.isRestored = isRestored;
    this.cameWithState = cameWithState;
    this.cameWithLogs = cameWithLogs;
  }

  /** Whether the node runs on a backup in which it has found no store missing or damaged. */
  boolean seemsSound(InspectedNode node) {
    boolean needsLogs = node.cluster().view().filter(it -> it.logs().since() > 0).isPresent();
    return isRestored
        && cameWithState
        && (cameWithLogs || !needsLogs)
        && !node.state().hasLostStore()
        && !node.log().hasLostStore()
        && !node.log().hasFoundShortVolumes()
        && node.log().lostRecords().isEmpty();
  }

  /** The nodes that were members when its backup was made. None if it runs on no backup. */
  Set<String> members(InspectedNode node) {
    return isRestored ? node.membership().membersOnDisk() : Set.of();
  }

  /** Whether the node has lately started on a backup, and no operator has finished that. */
  public boolean isUnderWay() {
    return isRestored && !hasEnded && System.nanoTime() - began < LONGEST.toNanos();
  }

  /** An operator has seen it through. */
  public boolean end() {
    hasEnded = true;
    return true;
  }
}
