package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.runtime.LogStatus;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.topics.Retention;
import java.time.Duration;

/**
 * What may excuse a gap or a delay. A <em>disturbance</em> is anything that can cost a node its
 * life or its lease: a crash, a pause, a damaged network. Planned events are none, and neither is a
 * connection that is reset.
 */
final class Excuses {
  /** A disturbance may still cost a lease, or an epoch, so long after it has ended. */
  static final long TO_RECOVER = Duration.ofSeconds(15).toNanos();

  /** With a budget of this size, nothing that a simulation publishes needs the room. */
  static final long AMPLE_BYTES = 64 << 20;

  private static final long KEYS_LAST = Duration.ofSeconds(15).toNanos();

  /** If so, nothing excuses the loss of a message or of an epoch. */
  final boolean isDurable;

  private final Simulation simulation;
  private final Retention retention;
  private long disturbedAt;
  private boolean onlyPlannedEvents;

  Excuses(Simulation simulation, Retention retention, boolean isDurable) {
    this.isDurable = isDurable;
    this.simulation = simulation;
    this.retention = retention;
  }

  /** From now on nothing is excused: whatever stops a node has drained it first. */
  void expectOnlyPlannedEvents() {
    onlyPlannedEvents = true;
    disturbedAt = Long.MIN_VALUE / 2;
  }

  /** A restart can be too quick for {@link #look} to see. */
  void onRestart() {
    if (!onlyPlannedEvents) {
      disturbedAt = simulation.now();
    }
  }

  /** Must run more often than the shortest fault lasts. */
  void look() {
    if (!onlyPlannedEvents
        && !(simulation.network().isHealthy()
            && simulation.machines().stream().allMatch(this::isWell))) {
      disturbedAt = simulation.now();
    }
  }

  /** The time from which the cluster has had to work perfectly. It may lie in the future. */
  long recoveredAt() {
    return disturbedAt + TO_RECOVER;
  }

  boolean hasBeenDisturbedSince(long time) {
    return recoveredAt() >= time;
  }

  /** Whether nothing fails in the whole run, so that nobody may even be suspended. */
  boolean isFaultless() {
    return onlyPlannedEvents;
  }

  /** Whether the age of retention has passed since then, by the fastest clock. */
  boolean isTooOld(long time) {
    return simulation.now() - time >= retention.age().toNanos() * 0.98;
  }

  /**
   * Whether a message may have been dropped for its age or to make room, or lost by a copy that
   * failed. Nothing has been copied while the entity that published it still runs.
   */
  boolean mayBeGone(Attempt message) {
    if (isDurable) {
      return false;
    }
    long publishedAt = message.publishedAtOrAfter();
    boolean mayHaveMoved = message.publishedBy == null || !message.publishedBy.hasNotEnded();
    return retention.bytes() < AMPLE_BYTES
        || isTooOld(publishedAt)
        || (mayHaveMoved && hasBeenDisturbedSince(publishedAt));
  }

  /** Neither an eviction nor a failed copy excuses that in a key's first seconds. */
  boolean mayHaveLostItsKey(Attempt message) {
    long publishedAt = message.publishedAtOrAfter();
    return isTooOld(publishedAt)
        || (simulation.now() - publishedAt >= KEYS_LAST * 0.98
            && (retention.bytes() < AMPLE_BYTES || mayBeGone(message)));
  }

  private boolean isWell(Machine machine) {
    if (!machine.isRunning()
        || (isDurable && !hasSoundLogs(machine))
        || machine.node().isPaused()
        || !WholeNode.of(machine.node()).isReady()) {
      return false;
    }
    var view = machine.node().view().orElseThrow();
    return view.members().size() == simulation.machines().size()
        && simulation.nodes().stream().map(SimulatedNode::id).allMatch(view::holds)
        && view.groups().stream().noneMatch(group -> awaitsOperator(view, group));
  }

  private static boolean hasSoundLogs(Machine machine) {
    LogStatus status = machine.node().part(LogService.class).status();
    return LogDisk.of(machine).condition() == Condition.SOUND
        && status.seatsMerging() == 0
        && !status.diskFailing();
  }

  /** With most of its seats replaced and unconfirmed, a group must grant no names. */
  private static boolean awaitsOperator(View view, Group group) {
    return group.seats().stream().filter(seat -> !view.unconfirmed().containsKey(seat)).count()
        < group.majority();
  }
}
