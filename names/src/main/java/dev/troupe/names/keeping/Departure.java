package dev.troupe.names.keeping;

import dev.troupe.names.resource.Release;
import dev.troupe.names.site.Asker;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Parting;
import dev.troupe.names.wire.Question.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A kept process leaves this node without losing a message that was sent by name. The process
 * finishes its work and stops ({@link Shutdown}), and only then is the name let go.
 */
final class Departure implements Phase {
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

  private final Keeper keeper;
  private final Ward ward;
  private final Ending ending;
  private final Shutdown shutdown;
  private final Consumer<Boolean> then;
  private @Nullable NodeId heir;
  private @Nullable NameRelease release;
  private boolean insists;
  private boolean releasing;
  private boolean over;

  Departure(
      Ward ward, @Nullable NodeId heir, Ending ending, Reason reason, Consumer<Boolean> then) {
    this.ending = ending;
    this.keeper = ward.keeper;
    this.ward = ward;
    this.heir = heir;
    this.then = then;
    shutdown = new Shutdown(ward, reason, this::letGo);
  }

  /** Whether the process is to run again on another node. */
  boolean isMove() {
    return heir != null || ending == Ending.CLOSING;
  }

  /**
   * Has the name reserved for the heir, by a {@link HandOver}, even if no sender waits. Otherwise
   * it is vacant for a moment, and whoever looks it up then may start the process on another node.
   */
  void insistOnTheHeir() {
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

  /** One that has {@code ended} by its own wish is not started again. */
  void onDeath(boolean ended) {
    if (ended) {
      heir = null;
    }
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
  @Nullable NodeId chooseHeir() {
    if (heir != null && keeper.market.hosts(heir, ward.kind.name)) {
      return heir;
    }
    boolean mustLeave = keeper.isClosing() || (heir != null && keeper.isDraining());
    return mustLeave ? keeper.market.heir(ward.name()) : null;
  }

  /** The name has been lost. */
  void abort() {
    over = true;
    shutdown.cancel();
    then.accept(false);
  }

  private void letGo() {
    keeper.writes.afterAll(ward.name(), this::release);
  }

  private void release() {
    if (over) {
      return;
    }
    if (insists && heir != null && keeper.market.hosts(heir, ward.kind.name)) {
      insists = false; // The heir may refuse.
      keeper.successions.handOver(ward, heir);
    }
    if (ward.succession instanceof Succession succession) {
      makeWayFor(succession);
      return;
    }
    releasing = true;
    if (heir != null) {
      moveTo(heir);
      return;
    }
    var release = new NameRelease(keeper, ward, ward::forget);
    this.release = release;
    switch (ending) {
      case STOP -> release.afterStopIsWritten(then);
      case RETIREMENT -> ward.removeStarts(release::release);
      case RETRACTION -> release.release();
      case CLOSING -> ward.onLost();
    }
    if (ending == Ending.RETIREMENT || ending == Ending.RETRACTION) {
      release.whenForgotten(then);
    }
    ward.waitingSenders().forEach(release::onWantedBy);
  }

  /** A stop is then done, and the use that follows it needs the same starts. */
  private void makeWayFor(Succession succession) {
    switch (succession) {
      case Successor _ -> {
        over = true;
        ward.phase = Phase.Simple.RUNNING;
        ward.begin();
        then.accept(ending == Ending.STOP);
      }
      case HandOver handOver when !handOver.isReady() -> handOver.whenSettled(this::release);
      case HandOver handOver -> {
        ward.leave(handOver, heir == null ? new Release.Lost() : new Release.Moved(handOver.heir));
        then.accept(ending == Ending.STOP || handOver.heir.equals(heir));
      }
    }
  }

  /**
   * The summons goes after the release, or the heir would find the name taken. It is live, since a
   * planned move must not be felt.
   */
  private void moveTo(NodeId node) {
    ward.leave(Parting.ABANDON, new Answer.Elsewhere(node), new Release.Moved(node));
    var summon = new Question.Summon(ward.name(), Purpose.REVIVE, true);
    keeper.site.soon(() -> keeper.site.tell(node, summon));
    then.accept(true);
  }
}
