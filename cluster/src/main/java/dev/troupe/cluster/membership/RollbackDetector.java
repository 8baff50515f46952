package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a data folder that was rolled back in place from one that a crash has left. By itself the
 * folder cannot show that. So each member counts up in a file, and the others remember the count.
 * They save it with their own next beat, so it outlives a crash of all.
 *
 * <p><b>Invariant:</b> a count is reported only once it is synced, so no crash takes a folder
 * behind what was heard of it. A folder that is behind begins a new lineage, and from then on
 * counts as another disk.
 */
final class RollbackDetector {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long BETWEEN_BEATS = Duration.ofSeconds(5).toNanos();
  private static final int MOST_NAMES = 4096;

  private final Host<?> host;
  private final Disk disk;
  private final LinkedHashMap<String, HeardPulse> heard = new LinkedHashMap<>();
  private final WriteWatch writes = new WriteWatch();
  private FolderPulse own = FolderPulse.NONE;
  private long beatAt;

  RollbackDetector(Host<?> host, Disk disk) {
    this.host = host;
    this.disk = disk;
    beatAt = host.nanoTime() - BETWEEN_BEATS;
  }

  /** A file that cannot be read may say that this is another disk, so it begins a new lineage. */
  void load(Runnable loaded) {
    host.offload(
        () -> PulseFile.readFrom(disk),
        found -> {
          own = found.own();
          found.heard().forEach(other -> heard.put(other.node().name(), other));
          loaded.run();
        },
        failure -> {
          LOG.warn("Cannot read the data folder's pulse, so it counts as another disk", failure);
          own = new FolderPulse(host.random().nextLong(), 0);
          loaded.run();
        });
  }

  FolderPulse own() {
    return own;
  }

  /** The beats try the disk even while there is no view to save. */
  boolean isDiskFailing() {
    return writes.isFailing();
  }

  /** For each tick of a member. If the write fails, the count merely proves less. */
  void beatIfDue() {
    if (writes.tick()) {
      LOG.error("A write to the data folder hangs; another node will vote until the disk works");
    }
    if (!writes.isWriting() && host.nanoTime() - beatAt >= BETWEEN_BEATS) {
      beatAt = host.nanoTime();
      save(new FolderPulse(own.lineage(), own.beats() + 1), _ -> {});
    }
  }

  /** Notes a report. Returns whether it is of a new start that is behind an earlier one. */
  boolean showsRollback(Report report) {
    NodeId node = report.member().id();
    HeardPulse last = heard.get(node.name());
    NodeLocation location = report.evidence().location();
    // A copy on another machine counts on by itself, and may get ahead of the original.
    if (last != null
        && location.hasFolderOf(last.location())
        && report.pulse().isBehind(last.pulse())) {
      return report.stage() == Stage.JOINING && !node.equals(last.node());
    }
    if (report.stage() != Stage.JOINING) {
      heard.putLast(node.name(), new HeardPulse(node, location, report.pulse()));
      if (heard.size() > MOST_NAMES) {
        heard.pollFirstEntry();
      }
    }
    return false;
  }

  /** Another node has heard more of this folder than {@code reported}. */
  void onRolledBack(FolderPulse reported) {
    if (!writes.isWriting() && reported.equals(own)) {
      LOG.warn("The data folder of {} is older than its last start left it", host.self().id());
      // The node is not admitted under its old lineage, so it goes on even if its disk fails.
      save(new FolderPulse(host.random().nextLong(), 0), unsaved -> own = unsaved);
    }
  }

  private void save(FolderPulse next, Consumer<FolderPulse> failed) {
    writes.onBegun();
    var file = new PulseFile(next, List.copyOf(heard.values()));
    host.offload(
        () -> {
          file.writeTo(disk);
          return next;
        },
        saved -> {
          writes.onEnded(true);
          own = saved;
        },
        failure -> {
          if (!writes.isFailing()) {
            LOG.error(
                "Cannot write to the data folder; another node will vote until the disk works",
                failure);
          }
          writes.onEnded(false);
          failed.accept(next);
        });
  }
}
