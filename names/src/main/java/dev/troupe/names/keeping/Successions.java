package dev.troupe.names.keeping;

import dev.troupe.names.keeping.KeptName.Summons;
import dev.troupe.names.lock.Holder;
import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Timeouts;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Parting;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Gives senders the pid of an entity's next activation, so that none waits for a stop hook, a
 * backoff or a resource. That pid is a {@link Successor} on this node, or on the heir of a {@link
 * HandOver}.
 *
 * <p>Invariant: once an entity has a succession, no look-up finds the activation before it. And
 * without a fault the successor starts, whatever the entity was ending for: its mail is a use.
 *
 * <p>Mail at a successor is lost with either node. Most activations end within moments, so their
 * senders keep their mail for {@link Timeouts#SUCCESSOR}, and no successor is made.
 */
final class Successions {
  private final Keeper keeper;

  /** The successors here that have not started. */
  private int open;

  /** The heirs that still need this node. */
  private int handOvers;

  Successions(Keeper keeper) {
    this.keeper = keeper;
  }

  /** A node that closes waits for this. */
  boolean haveAllEnded() {
    return open == 0 && !isHandingOver();
  }

  /** A drain waits until this is false. */
  boolean isHandingOver() {
    return handOvers > 0;
  }

  /**
   * Sees to it that a sender which goes on waiting gets a successor. A search of a recovery has no
   * message, and can wait for the start.
   */
  void watch(Ward ward, Summons summons) {
    if (summons.purpose() == Question.Purpose.USE && summons.live() && ward.isAwaitedBy(summons)) {
      keeper.site.afterAbout(Timeouts.SUCCESSOR.toNanos(), () -> look(ward, summons));
    }
  }

  /**
   * An activation that has crashed or stopped itself has recalled nobody. If it is slow to die, its
   * senders must not go on filling a mailbox that nobody reads.
   */
  void onStopping(Ward ward, Worker last) {
    if (!ward.isCommitted()) {
      keeper.site.afterAbout(
          Timeouts.SUCCESSOR.toNanos(),
          () -> {
            if (ward.worker() == last) {
              keeper.aliases.recall(ward, () -> {});
            }
          });
    }
  }

  /** Has the heir make the ward's successor, unless it has one. */
  void handOver(Ward ward, NodeId heir) {
    if (needsSuccessor(ward)) {
      var handOver = new HandOver(ward, heir);
      ward.succession = handOver;
      handOvers++;
      handOver.begin(() -> handOvers--);
    }
  }

  /** Answers {@link Question.Expect}. A node that has the name, or is claiming it, is no heir. */
  void onExpect(Asker origin, String name, @Nullable Kind kind) {
    if (kind == null || keeper.isDraining() || keeper.directory.get(name) != null) {
      origin.reply(Plain.NO);
      return;
    }
    var ward = new Ward(keeper, kind, name);
    Runnable claim = keeper.directory.admitLater(ward);
    makeSuccessor(ward);
    keeper.site.ask(
        origin.node(),
        new Question.AwaitName(name),
        answer -> {
          origin.reply(Plain.YES);
          if (answer == Plain.YES) {
            keeper.latecomers.expect(ward);
            claim.run();
            keeper.site.after(Holder.RESERVATION, () -> abandonIfUnwon(ward));
          } else {
            ward.leave(Parting.WITHDRAW, Plain.UNSURE);
          }
        });
  }

  /** Answers {@link Question.AwaitName}. */
  void onAwaitName(Asker heir, String name) {
    if (!(keeper.directory.get(name) instanceof Ward ward
        && ward.succession instanceof HandOver handOver
        && handOver.onReady(heir))) {
      heir.reply(Plain.NO);
    }
  }

  /** Takes the ward's successor in order to start it. */
  @Nullable Successor take(Ward ward) {
    assert !(ward.succession instanceof HandOver) : ward.name() + " has mail on another node";
    if (!(ward.succession instanceof Successor successor)) {
      return null;
    }
    ward.succession = null;
    open--;
    return successor;
  }

  /** Ends the ward's successor, if it has one on any node. */
  void abandon(KeptName ward, Reason reason) {
    if (ward.succession instanceof Succession succession) {
      ward.succession = null;
      open -= succession instanceof Successor ? 1 : 0;
      succession.abandon(reason);
    }
  }

  /** Another node may run the entity from now on, so no more mail must gather here. */
  private void abandonIfUnwon(Ward ward) {
    if (ward.phase == Phase.Simple.CLAIMING) {
      abandon(ward, Reason.NO_CONNECTION);
    }
  }

  /** A slow request must not bring back a process that was stopped after its sender gave up. */
  private void look(Ward ward, Summons sender) {
    if (!ward.isAwaitedBy(sender)) {
      return;
    }
    if (!needsSuccessor(ward)) {
      watch(ward, sender);
      return;
    }
    sender
        .asker()
        .isStillWaiting(
            waiting -> {
              if (waiting && ward.isAwaitedBy(sender)) {
                provide(ward);
                watch(ward, sender);
              }
            });
  }

  private boolean needsSuccessor(Ward ward) {
    return ward.succession == null && ward.isBetweenActivations() && keeper.directory.holds(ward);
  }

  private void provide(Ward ward) {
    if (!needsSuccessor(ward)) {
      return;
    }
    if (ward.phase instanceof Departure departure
        && departure.chooseHeir() instanceof NodeId heir) {
      handOver(ward, heir);
    } else if (!keeper.isClosing()) {
      makeSuccessor(ward);
      limitStopHook(ward);
      ward.serve();
    }
  }

  private void makeSuccessor(Ward ward) {
    ward.succession = new Successor(ward);
    open++;
  }

  /** One that has crashed or stopped itself has had no deadline so far. A departure has its own. */
  private void limitStopHook(Ward ward) {
    if (ward.isRunning() && ward.worker() instanceof Worker last) {
      long limit = Clock.nanos(ward.kind.options.stopTimeout());
      keeper.site.after(
          Duration.ofNanos(limit).plus(Timeouts.STOP_HOOK), () -> last.evict(Reason.KILLED));
    }
  }
}
