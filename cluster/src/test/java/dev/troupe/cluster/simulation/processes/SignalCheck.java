package dev.troupe.cluster.simulation.processes;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.List;

/**
 * P2: a watch fires once, within 5 s of its target's death or of that node being cut off, paused or
 * stopped, however long the fault lasts. It does not fire without a cause.
 */
final class SignalCheck {
  static final long WITHIN = Duration.ofSeconds(5).toNanos();

  private final Simulation simulation;
  private final History history;

  SignalCheck(Simulation simulation, History history) {
    this.simulation = simulation;
    this.history = history;
  }

  Watch open(Watch.Kind kind, Participant watcher, Target target) {
    return new Watch(kind, watcher, target, simulation.now());
  }

  void onFired(Watch watch, Reason reason) {
    simulation.note("signal", List.of(watch, reason));
    simulation.count("signals of a " + watch.kind);
    check(watch.close(), "P2: %s fired after it had fired or was cancelled", watch);
    if (!(watch.target instanceof Target.ByPid(Participant target))) {
      return;
    }
    if (reason == Reason.NO_CONNECTION) {
      check(
          !history.reachability().hasBeenSoundSince(watch.watcher.node, target.node, watch.madeAt)
              || history.deliveries.wasDroppedBetween(watch.watcher, target, watch.madeAt),
          "P2: %s fired NO_CONNECTION without a fault",
          watch);
    } else {
      check(!target.isAlive(), "P2: %s fired %s, but its target lives", watch, reason);
      history.deliveries.onDeathSeen(watch.watcher, target);
    }
  }

  /** A paused node cannot notice anything, so its 5 s start when it wakes. */
  void look(Participant watcher) {
    for (Watch watch : watcher.watches) {
      watch.excusedAt = Math.max(watch.excusedAt, watcher.node.awakeSince());
      switch (watch.target) {
        case Target.ByPid(Participant target) -> {
          excuseWhileInReach(watch, target);
          checkEndIsNotPutOff(watch, target);
        }
        case Target.ByName(String name) -> excuseByHolders(watch, name);
      }
      check(
          simulation.now() - watch.excusedAt <= WITHIN || !history.isAttentive(watcher),
          "P2: %s has not fired within 5 s of %d ms",
          watch,
          watch.excusedAt / 1_000_000);
    }
  }

  /**
   * A monitor of a name binds to a holder that is found in time, which may be any of several, or a
   * successor that has yet to start. A call waits for a holder as long as a message does, which
   * {@link DeliveryCheck} limits.
   */
  private void excuseByHolders(Watch watch, String name) {
    long from = Math.max(watch.madeAt, watch.watcher.node.awakeSince());
    if (watch.kind == Watch.Kind.CALL) {
      from += DeliveryCheck.FATE_WITHIN - WITHIN;
      watch.excusedAt = Math.max(watch.excusedAt, from);
    }
    followSuccessor(watch, name, simulation.now() <= from + WITHIN);
    for (Participant holder : history.recentHolders(name)) {
      if (holder.namedAt <= from + WITHIN) {
        excuseWhileInReach(watch, holder);
      }
    }
  }

  /**
   * A monitor covers what its node sends, so it must tell of the end of a successor that gets that.
   * One that {@code mayHaveFoundIt} first has no other reason to fire.
   */
  private void followSuccessor(Watch watch, String name, boolean mayHaveFoundIt) {
    long now = simulation.now();
    SimulatedNode node = watch.watcher.node;
    if ((mayHaveFoundIt || watch.successor == null)
        && history.successorAt(node, name) instanceof Pid<?> successor) {
      watch.successor = successor;
      watch.mayBeOnSuccessor = mayHaveFoundIt;
      watch.successorSeenAt = now;
    }
    if (watch.successor == null) {
      return;
    }
    // One that wins a name while its outbox empties is a holder, although it never learns of that.
    if (watch.mayBeOnSuccessor
        && history.claimant(name, watch.successor) instanceof Participant holder) {
      excuseWhileInReach(watch, holder);
    }
    // It may have ended while the answer that names it was on its way.
    long inReachAt = history.lastInReach(watch.successor, node);
    watch.successorSeenAt = Math.max(watch.successorSeenAt, inReachAt);
    if (watch.mayBeOnSuccessor) {
      watch.excusedAt = Math.max(watch.excusedAt, inReachAt);
    }
    check(
        watch.kind == Watch.Kind.CALL
            || now - Math.max(watch.successorSeenAt, node.awakeSince()) <= WITHIN
            || !history.isAttentive(watch.watcher),
        "P2: %s has not fired within 5 s of the end of the successor %s",
        watch,
        watch.successor);
  }

  /** The 5 s run from the target's stop hook, however long its outbox then keeps it alive. */
  private void checkEndIsNotPutOff(Watch watch, Participant target) {
    if (simulation.now() - WITHIN > Math.max(target.stoppedAt, watch.madeAt)) {
      check(
          !history
                  .reachability()
                  .hasBeenSoundSince(watch.watcher.node, target.node, target.stoppedAt)
              || !history.wasAwakeSince(target, target.stoppedAt)
              || !history.isAttentive(watch.watcher),
          "P2: %s has not fired within 5 s of its target's stop hook",
          watch);
    }
  }

  private void excuseWhileInReach(Watch watch, Participant target) {
    long connectedAt =
        simulation.network().connectedAt(watch.watcher.node.machine(), target.node.machine());
    watch.excusedAt = Math.max(watch.excusedAt, Math.min(connectedAt, target.aliveAt));
  }
}
