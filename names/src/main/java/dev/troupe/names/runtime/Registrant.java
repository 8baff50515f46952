package dev.troupe.names.runtime;

import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.directory.NameRegistrar;
import dev.troupe.names.lock.Hold;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process that registers a name, from its request until it lets go. */
final class Registrant extends Tenure implements NameRegistrar.Applicant {
  private final Pid<?> pid;
  private @Nullable Consumer<Optional<LookupResult>> outcome;
  private volatile @Nullable Hold hold;

  Registrant(NamesClient client, String name, Pid<?> pid) {
    super(client, name);
    this.pid = pid;
  }

  /** Runs in the protocol. {@code outcome} gets the rival, or nothing if the name was won. */
  void apply(Consumer<Optional<LookupResult>> outcome) {
    this.outcome = outcome;
    client.protocol.registrar.register(name, this);
  }

  @Override
  Pid<?> pid() {
    return pid;
  }

  @Override
  public @Nullable String keptName() {
    for (var attachment : client.engine.attachmentsOf(pid)) {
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
    return held == null || client.protocol.holder.isValid(held) || hold == null
        ? null
        : Reason.NAME_LOST;
  }

  @Override
  void onDeath(Pid<?> dead, Reason reason) {
    client.post(
        () -> {
          client.protocol.registrar.onDeath(name, this);
          report(Optional.of(new LookupResult.Unsure()));
        });
  }

  @Override
  public void onHeld(Hold hold) {
    this.hold = hold;
    report(Optional.empty());
  }

  @Override
  public void onDenied(LookupResult rival) {
    client.engine.detach(pid, this);
    report(Optional.of(rival));
  }

  @Override
  public void onUnregistered() {
    hold = null;
    client.engine.detach(pid, this);
  }

  private void report(Optional<LookupResult> rival) {
    if (outcome != null) {
      outcome.accept(rival);
      outcome = null;
    }
  }
}
