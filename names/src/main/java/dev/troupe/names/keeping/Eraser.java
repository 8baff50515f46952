package dev.troupe.names.keeping;

import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.rpc.Asker;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.process.NodeId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stops a process that is not running but may be about to: takes its name, and forgets it. */
final class Eraser extends Resident {
  private final EntityHost entityHost;
  private final Asker asker;
  private @Nullable NameRelease release;

  Eraser(EntityHost entityHost, String name, Asker asker) {
    super(name);
    this.entityHost = entityHost;
    this.asker = asker;
  }

  @Override
  protected void onHeld(Memory memory, @Nullable NodeId previous) {
    asker.isStillWaiting(
        waiting -> {
          if (waiting && isResident()) {
            release = new NameRelease(entityHost, this, this::forget);
            release.afterStopIsWritten(done -> asker.reply(done ? Plain.NO : Plain.UNSURE));
          } else if (isResident()) {
            leave(Plain.UNSURE);
          }
        });
  }

  @Override
  protected void onRival(LookupResult rival) {
    rival.host().ifPresent(node -> leave(new NamesAnswer.Elsewhere(node)));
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
  protected NamesAnswer whereabouts() {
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
    if (entityHost.hostSelector.mayBeOffered(Keys.kind(name()))) {
      entityHost.holder.disaffirm(hold(), then);
      entityHost.directory.remove(this, Parting.WITHDRAW);
    } else {
      entityHost.directory.forget(this, then);
    }
  }

  private boolean isResident() {
    return entityHost.directory.get(name()) == this;
  }

  private void leave(NamesAnswer answer) {
    entityHost.directory.remove(this, Parting.WITHDRAW);
    asker.reply(answer);
  }
}
