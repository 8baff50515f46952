package dev.troupe.names.runtime;

import dev.troupe.names.directory.Registrar;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.lock.Hold;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process that registers a name, from its request until it lets go. */
final class Registrant extends Tenure implements Registrar.Applicant {
  private final Pid<?> pid;
  private @Nullable Consumer<Optional<Sighting>> outcome;
  private volatile @Nullable Hold hold;

  Registrant(Desk desk, String name, Pid<?> pid) {
    super(desk, name);
    this.pid = pid;
  }

  /** Runs in the protocol. {@code outcome} gets the rival, or nothing if the name was won. */
  void apply(Consumer<Optional<Sighting>> outcome) {
    this.outcome = outcome;
    desk.protocol.registrar.register(name, this);
  }

  @Override
  Pid<?> pid() {
    return pid;
  }

  @Override
  public @Nullable String keptName() {
    for (var attachment : desk.engine.attachmentsOf(pid)) {
      if (attachment instanceof KeptRun run) {
        return run.name;
      }
    }
    return null;
  }

  @Override
  boolean hasWon() {
    return hold != null;
  }

  @Override
  public @Nullable Reason veto() {
    Hold held = hold;
    // The second look tells a name that was lost from one that has just been unregistered.
    return held == null || desk.protocol.holder.isValid(held) || hold == null
        ? null
        : Reason.NAME_LOST;
  }

  @Override
  void onDeath(Pid<?> dead, Reason reason) {
    desk.post(
        () -> {
          desk.protocol.registrar.onDeath(name, this);
          report(Optional.of(new Sighting.Unsure()));
        });
  }

  @Override
  public void onHeld(Hold hold) {
    this.hold = hold;
    report(Optional.empty());
  }

  @Override
  public void onDenied(Sighting rival) {
    desk.engine.detach(pid, this);
    report(Optional.of(rival));
  }

  @Override
  public void onUnregistered() {
    hold = null;
    desk.engine.detach(pid, this);
  }

  private void report(Optional<Sighting> rival) {
    if (outcome != null) {
      outcome.accept(rival);
      outcome = null;
    }
  }
}
