package dev.troupe.names.keeping;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.names.Kept;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Parting;
import dev.troupe.names.wire.Question.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A kept process leaves this node without losing a message that was sent by name. The senders are
 * recalled, the process works off its mailbox and stops, and only then is the name let go.
 */
final class Departure {
  private static final Duration TO_STOP = Duration.ofSeconds(30);

  /** What the ledger is told, if the process does not move. */
  enum Ending {
    /** A stop, which somebody waits to have confirmed. */
    STOP,
    /** Its starts are removed. */
    RETIREMENT,
    /** Nothing: it ran by mistake. */
    RETRACTION
  }

  private final Keeper keeper;
  private final Ward ward;
  private final Ending ending;
  private final Consumer<Boolean> then;
  private @Nullable NodeId heir;
  private Host.@Nullable Scheduled kill;
  private boolean recalled;
  private boolean over;

  Departure(
      Keeper keeper, Ward ward, @Nullable NodeId heir, Ending ending, Consumer<Boolean> then) {
    this.ending = ending;
    this.keeper = keeper;
    this.ward = ward;
    this.heir = heir;
    this.then = then;
  }

  boolean isMove() {
    return heir != null;
  }

  void start() {
    keeper.directory.recall(ward, this::onRecalled);
  }

  void onDeath(Reason reason) {
    if (reason.isOrderly() && !reason.equals(Kept.MOVED)) {
      heir = null;
    }
    if (kill != null) {
      kill.cancel();
    }
    if (recalled) {
      letGo();
    }
  }

  /** The name has been lost. */
  void abort() {
    over = true;
    then.accept(false);
  }

  private void onRecalled() {
    recalled = true;
    Worker worker = ward.worker();
    if (over) {
      return;
    }
    if (worker == null) {
      letGo();
    } else {
      worker.stopAfterBacklog(isMove() ? Kept.MOVED : Reason.SHUTDOWN);
      kill = keeper.site.after(TO_STOP, () -> worker.evict(Reason.KILLED));
    }
  }

  private void letGo() {
    if (heir != null) {
      handOver(heir);
      return;
    }
    switch (ending) {
      case STOP -> keeper.bookkeeper.erase(ward, this::forget);
      case RETIREMENT -> ward.removeStarts(() -> forget(true));
      case RETRACTION -> forget(true);
    }
  }

  /** The summons goes after the release, or the heir would find the name taken. */
  private void handOver(NodeId node) {
    ward.leave(Parting.ABANDON, new Answer.Elsewhere(node));
    var summon = new Question.Summon(ward.name(), Purpose.REVIVE);
    keeper.site.soon(() -> keeper.site.tell(node, summon));
    then.accept(true);
  }

  /** The ledger goes first, so that whoever wins the name next finds the process stopped. */
  private void forget(boolean removed) {
    if (!over) {
      keeper.directory.forget(ward, forgotten -> then.accept(removed && forgotten));
      ward.onGone(Plain.NO);
    }
  }
}
