package dev.troupe.names.keeping;

import dev.troupe.names.directory.Resident;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.site.Asker;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question.Parting;
import dev.troupe.process.NodeId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stops a process that is not running but may be about to: takes its name, and forgets it. */
final class Eraser extends Resident {
  private final Keeper keeper;
  private final Asker asker;
  private @Nullable NameRelease release;

  Eraser(Keeper keeper, String name, Asker asker) {
    super(name);
    this.keeper = keeper;
    this.asker = asker;
  }

  @Override
  protected void onHeld(Memory memory, @Nullable NodeId previous) {
    asker.isStillWaiting(
        waiting -> {
          if (waiting && isResident()) {
            release = new NameRelease(keeper, this, this::forget);
            release.afterStopIsWritten(done -> asker.reply(done ? Plain.NO : Plain.UNSURE));
          } else if (isResident()) {
            leave(Plain.UNSURE);
          }
        });
  }

  @Override
  protected void onRival(Sighting rival) {
    rival.host().ifPresent(node -> leave(new Answer.Elsewhere(node)));
  }

  @Override
  protected void onNoMajority() {
    leave(Plain.UNSURE);
  }

  @Override
  public void onLost() {
    leave(Plain.UNSURE);
  }

  @Override
  protected Answer whereabouts() {
    return Plain.BUSY;
  }

  void onWantedBy(Asker sender) {
    if (release != null) {
      release.onWantedBy(sender);
    }
  }

  /**
   * It withdraws and leaves no trace, since it may have come between the two holders of a move. But
   * no holder is coming for a kind without a host, and its signature would stay for good.
   */
  private void forget(Consumer<Boolean> then) {
    if (keeper.market.mayBeOffered(Keys.kind(name()))) {
      keeper.holder.disaffirm(hold(), then);
      keeper.directory.remove(this, Parting.WITHDRAW);
    } else {
      keeper.directory.forget(this, then);
    }
  }

  private boolean isResident() {
    return keeper.directory.get(name()) == this;
  }

  private void leave(Answer answer) {
    keeper.directory.remove(this, Parting.WITHDRAW);
    asker.reply(answer);
  }
}
