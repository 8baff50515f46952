package dev.troupe.names.keeping;

import dev.troupe.names.resource.Release;
import dev.troupe.names.rpc.Asker;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.names.wire.NamesQuestion.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A kept process leaves this node without losing a message that was sent by name. The process
 * finishes its work and stops ({@link Shutdown}), and only then is the name let go.
 */
final class EntityDeparture implements Phase {
  /** What the ledger is told, if the process does not move. */
  enum Ending {
    /** A stop, which somebody waits to have confirmed. */
    STOP,
    /** Its starts are removed. */
    RETIREMENT,
    /** Nothing: it ran by mistake. */
    RETRACTION,
    /** Nothing: this node is closing, and the process should run again on another. */
    CLOSING
  }

  private final EntityHost entityHost;
  private final Activation activation;
  private final Shutdown shutdown;
  private final Consumer<Boolean> then;
  private Ending ending;
  private @Nullable NodeId nextOwner;
  private @Nullable NameRelease release;

  /** Null unless the process's signals wait to hear that only a use can start it again. */
  private @Nullable Consumer<Boolean> isConfirmed;

  private boolean insists;
  private boolean releasing;
  private boolean over;

  EntityDeparture(
      Activation activation,
      @Nullable NodeId nextOwner,
      Ending ending,
      Reason reason,
      Consumer<Boolean> then) {
    this.ending = ending;
    this.entityHost = activation.entityHost;
    this.activation = activation;
    this.nextOwner = nextOwner;
    this.then = then;
    shutdown = new Shutdown(activation, reason, this::letGo);
  }

  /** Whether the process is to run again on another node. */
  boolean isMove() {
    return nextOwner != null || ending == Ending.CLOSING;
  }

  /**
   * Has the name reserved for the next owner, by an {@link EntityHandoff}, even if no sender waits.
   * Otherwise it is vacant for a moment, and whoever looks it up then may start the process on
   * another node.
   */
  void insistOnTheNextOwner() {
    insists = true;
  }

  Shutdown shutdown() {
    return shutdown;
  }

  @Override
  public boolean isCommitted() {
    return shutdown.isCommitted();
  }

  @Override
  public boolean isBetweenTries() {
    return shutdown.isOpen();
  }

  @Override
  public void onSenderWaits() {
    shutdown.onSenderWaits();
  }

  @Override
  public void onHurriedBy(NodeId node) {
    shutdown.onHurriedBy(node);
  }

  /** The process has ended by its own wish, and so is not started again. */
  void endForGood(@Nullable Consumer<Boolean> isConfirmed) {
    this.isConfirmed = isConfirmed;
    nextOwner = null;
    ending = ending == Ending.CLOSING ? Ending.RETIREMENT : ending;
  }

  void onDeath() {
    shutdown.onDeath();
  }

  void onWantedBy(Asker sender) {
    if (release != null) {
      release.onWantedBy(sender);
    }
  }

  /** Whether its name is being given up, so that it is too late for a successor. */
  boolean isReleasing() {
    return releasing;
  }

  /** The node for a successor that takes mail, or null for this one. */
  @Nullable NodeId chooseNextOwner() {
    if (nextOwner != null && entityHost.hostSelector.hosts(nextOwner, activation.kind.name)) {
      return nextOwner;
    }
    boolean mustLeave = entityHost.isClosing() || (nextOwner != null && entityHost.isDraining());
    return mustLeave ? entityHost.hostSelector.nextOwner(activation.name()) : null;
  }

  /** Whether a successor could take the messages that the process leaves unhandled. */
  boolean mayPassMailOn() {
    return isMove()
        && entityHost.inheritances.areSpoken()
        && (!entityHost.isClosing() || chooseNextOwner() != null);
  }

  /** The name has been lost. */
  void abort() {
    over = true;
    shutdown.cancel();
    then.accept(false);
    confirm(false);
  }

  private void confirm(boolean isCertain) {
    if (isConfirmed instanceof Consumer<Boolean> waiting) {
      isConfirmed = null;
      waiting.accept(isCertain);
    }
  }

  /** The replicas' memory and the ledger can each start the process, so both must have let go. */
  private void onForgotten(boolean isForgotten) {
    then.accept(isForgotten);
    if (isConfirmed != null && isForgotten) {
      entityHost.ledgerClient.afterRemoval(activation, this::confirm);
    } else {
      confirm(false);
    }
  }

  private void letGo() {
    entityHost.writes.afterAll(activation.name(), this::release);
  }

  private void release() {
    if (over || entityHost.inheritances.holdUp(activation, this::releaseUnlessBegun)) {
      return;
    }
    if (insists
        && nextOwner != null
        && entityHost.hostSelector.hosts(nextOwner, activation.kind.name)) {
      insists = false; // The next owner may refuse.
      entityHost.successions.handOver(activation, nextOwner);
    }
    if (activation.succession instanceof Succession succession) {
      makeWayFor(succession);
      return;
    }
    releasing = true;
    if (nextOwner != null) {
      moveTo(nextOwner);
      return;
    }
    var release = new NameRelease(entityHost, activation, activation::forget);
    this.release = release;
    switch (ending) {
      case STOP -> release.afterStopIsWritten(then.andThen(this::confirm));
      case RETIREMENT -> activation.removeStarts(release::release);
      case RETRACTION -> release.release();
      case CLOSING -> activation.onLost();
    }
    if (ending == Ending.RETIREMENT || ending == Ending.RETRACTION) {
      release.whenForgotten(this::onForgotten);
    }
    release.whenWanted(() -> confirm(true));
    activation.waitingSenders().forEach(release::onWantedBy);
  }

  private void releaseUnlessBegun() {
    if (activation.phase == this && !releasing) {
      release();
    }
  }

  /** A stop is then done, and the use that follows it needs the same starts. */
  private void makeWayFor(Succession succession) {
    switch (succession) {
      case Successor _ -> {
        over = true;
        confirm(true);
        activation.phase = Phase.Simple.RUNNING;
        activation.begin();
        then.accept(ending == Ending.STOP);
      }
      case EntityHandoff handOver when !handOver.isReady() -> handOver.whenSettled(this::release);
      case EntityHandoff handOver -> {
        confirm(true);
        activation.leave(
            handOver,
            nextOwner == null ? new Release.Lost() : new Release.Moved(handOver.nextOwner));
        then.accept(ending == Ending.STOP || handOver.nextOwner.equals(nextOwner));
      }
    }
  }

  /**
   * The summons goes after the release, or the next owner would find the name taken. It is live,
   * since a planned move must not be felt.
   */
  private void moveTo(NodeId node) {
    activation.leave(Parting.ABANDON, new NamesAnswer.Elsewhere(node), new Release.Moved(node));
    var summon = new NamesQuestion.Summon(activation.name(), Purpose.REVIVE, true);
    entityHost.rpc.soon(() -> entityHost.rpc.tell(node, summon));
    then.accept(true);
  }
}
