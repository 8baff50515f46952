package dev.troupe.names.keeping;

import dev.troupe.names.keeping.KeptName.Summons;
import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.rpc.Asker;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Gives senders the pid of an entity's next activation, so that none waits for a stop hook, a
 * backoff or a resource. That pid is a {@link Successor} on this node, or on the next owner of an
 * {@link EntityHandoff}.
 *
 * <p>Invariant: once an entity has a succession, no look-up finds the activation before it. And
 * without a fault the successor starts, whatever the entity was ending for: its mail is a use.
 *
 * <p>Mail at a successor is lost with either node. Most activations end within moments, so their
 * senders keep their mail for {@link NamesTiming#SUCCESSOR}, and no successor is made.
 */
final class Successions {
  private final EntityHost entityHost;

  /** The successors here that have not started. */
  private int open;

  /** The next owners that still need this node. */
  private int handOvers;

  /** The room that is set aside for all of the successors here. */
  private long roomSetAside;

  Successions(EntityHost entityHost) {
    this.entityHost = entityHost;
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
  void watch(Activation activation, Summons summons) {
    if (summons.purpose() == NamesQuestion.Purpose.USE
        && summons.live()
        && activation.isAwaitedBy(summons)) {
      entityHost.rpc.afterAbout(NamesTiming.SUCCESSOR.toNanos(), () -> look(activation, summons));
    }
  }

  /**
   * An activation that has crashed or stopped itself has recalled nobody. If it is slow to die, its
   * senders must not go on filling a mailbox that nobody reads.
   */
  void onStopping(Activation activation, EntityProcess last) {
    if (!activation.isCommitted()) {
      entityHost.rpc.afterAbout(
          NamesTiming.SUCCESSOR.toNanos(),
          () -> {
            if (activation.worker() == last) {
              entityHost.aliases.recall(activation, () -> {});
            }
          });
    }
  }

  /** Has the next owner make the activation's successor, unless it has one. */
  void handOver(Activation activation, NodeId nextOwner) {
    if (needsSuccessor(activation)) {
      var handOver = new EntityHandoff(activation, nextOwner);
      activation.succession = handOver;
      handOvers++;
      handOver.begin(() -> handOvers--);
    }
  }

  /**
   * Answers {@link NamesQuestion.Expect}. A node that has the name, or is claiming it, is no next
   * owner.
   */
  void onExpect(Asker origin, String name, @Nullable EntityKind kind) {
    if (kind == null || entityHost.isDraining() || entityHost.directory.get(name) != null) {
      origin.reply(Plain.NO);
      return;
    }
    var activation = new Activation(entityHost, kind, name);
    Runnable claim = entityHost.directory.admitLater(activation);
    Successor successor = makeSuccessor(activation);
    successor.isOffered = false;
    successor.origin = origin.node();
    entityHost.rpc.ask(
        origin.node(),
        new NamesQuestion.AwaitName(name, successor.number()),
        answer -> {
          origin.reply(Plain.YES);
          if (answer == Plain.YES) {
            entityHost.slowStarts.expect(activation);
            claim.run();
            entityHost.rpc.after(LockHolder.RESERVATION, () -> abandonIfUnwon(activation));
          } else {
            activation.leave(Parting.WITHDRAW, Plain.UNSURE);
          }
        });
    // The hand-over may have been called off already. Its refusal then comes before this answer.
    origin.isStillWaiting(
        _ -> {
          successor.isOffered = true;
          activation.serve();
        });
  }

  /** Answers {@link NamesQuestion.AwaitName}. */
  void onAwaitName(Asker nextOwner, String name, long successor) {
    if (!(entityHost.directory.get(name) instanceof Activation activation
        && activation.succession instanceof EntityHandoff handOver
        && handOver.onReady(nextOwner, successor))) {
      nextOwner.reply(Plain.NO);
    }
  }

  /**
   * Answers {@link NamesQuestion.MakeRoom}. A successor works nothing off until it has all, so
   * inheritances that each had a part of the room would wait for each other.
   */
  NamesAnswer makeRoom(NamesQuestion.MakeRoom request) {
    if (!(entityHost.directory.get(request.name()) instanceof Activation activation
        && activation.succession instanceof Successor successor)) {
      return Plain.NO;
    }
    long free = Math.max(0, successor.roomOnItsNode() - roomSetAside);
    if (free < request.bytes() && !request.takeLess()) {
      return Plain.BUSY;
    }
    long granted = Math.min(free, request.bytes());
    successor.roomSetAside += granted;
    roomSetAside += granted;
    return new NamesAnswer.Room(granted);
  }

  /** This node closes. A successor's mail would be lost here, while the run before it goes on. */
  void hastenPredecessors() {
    if (open > 0 && entityHost.inheritances.areSpoken()) {
      for (Activation activation : entityHost.activations().toList()) {
        if (activation.succession instanceof Successor it && it.origin instanceof NodeId origin) {
          entityHost.rpc.tell(origin, new NamesQuestion.Hasten(activation.name()));
        }
      }
    }
  }

  /** Takes a {@link NamesQuestion.Hasten}. */
  void onHasten(NodeId nextOwner, String name) {
    if (entityHost.directory.get(name) instanceof Activation activation
        && activation.succession instanceof EntityHandoff handOver
        && handOver.nextOwner.equals(nextOwner)) {
      handOver.isNextOwnerClosing = true;
      if (activation.phase instanceof EntityDeparture departure && departure.mayPassMailOn()) {
        departure.shutdown().hasten();
      }
    }
  }

  /** Takes the activation's successor in order to start it. */
  @Nullable Successor take(Activation activation) {
    assert !(activation.succession instanceof EntityHandoff)
        : activation.name() + " has mail on another node";
    if (!(activation.succession instanceof Successor successor)) {
      return null;
    }
    activation.succession = null;
    onOver(successor);
    return successor;
  }

  private void onOver(Successor successor) {
    open--;
    roomSetAside -= successor.roomSetAside;
  }

  /** Ends the activation's successor, if it has one on any node. */
  void abandon(KeptName activation, Reason reason) {
    if (activation.succession instanceof Succession succession) {
      activation.succession = null;
      if (succession instanceof Successor successor) {
        onOver(successor);
      }
      succession.abandon(reason);
    }
  }

  /** Another node may run the entity from now on, so no more mail must gather here. */
  private void abandonIfUnwon(Activation activation) {
    if (activation.phase == Phase.Simple.CLAIMING) {
      abandon(activation, Reason.NO_CONNECTION);
    }
  }

  /** A slow request must not bring back a process that was stopped after its sender gave up. */
  private void look(Activation activation, Summons sender) {
    if (!activation.isAwaitedBy(sender)) {
      return;
    }
    if (!needsSuccessor(activation)) {
      watch(activation, sender);
      return;
    }
    sender
        .asker()
        .isStillWaiting(
            waiting -> {
              if (waiting && activation.isAwaitedBy(sender)) {
                provide(activation);
                watch(activation, sender);
              }
            });
  }

  private boolean needsSuccessor(Activation activation) {
    return activation.succession == null
        && activation.isBetweenActivations()
        && entityHost.directory.holds(activation);
  }

  /** Gives it a successor on whichever node should have that, if there is one. */
  void provide(Activation activation) {
    if (!needsSuccessor(activation)) {
      return;
    }
    if (activation.phase instanceof EntityDeparture departure
        && departure.chooseNextOwner() instanceof NodeId nextOwner) {
      handOver(activation, nextOwner);
    } else if (!entityHost.isClosing()) {
      makeSuccessor(activation);
      limitStopHook(activation);
      activation.serve();
    }
  }

  private Successor makeSuccessor(Activation activation) {
    var successor = new Successor(activation);
    activation.succession = successor;
    open++;
    return successor;
  }

  /** One that has crashed or stopped itself has had no deadline so far. A departure has its own. */
  private void limitStopHook(Activation activation) {
    if (activation.isRunning() && activation.worker() instanceof EntityProcess last) {
      long limit = Clock.nanos(activation.kind.options.stopTimeout());
      entityHost.rpc.after(
          Duration.ofNanos(limit).plus(NamesTiming.STOP_HOOK), () -> last.evict(Reason.KILLED));
    }
  }
}
