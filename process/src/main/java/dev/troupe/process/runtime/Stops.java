package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the processes of an engine to stop without losing work. */
public record Stops(Engine engine) {
  /**
   * A request that a local process stop once it has handled what is in its mailbox, also what it
   * postpones, and has run all its callbacks.
   *
   * @param whenFinished runs once on the process's thread: when it acts on the request or, after a
   *     withdrawal, when it has no work at all
   */
  public StopRequest whenFinished(Pid<?> local, Reason reason, Consumer<StopRequest> whenFinished) {
    Process<?> process = engine.process(local);
    return process != null ? new GracefulStop(process, reason, whenFinished) : DeadRequest.INSTANCE;
  }

  /** How many messages and callbacks a local process has yet to handle. It may be stale. */
  public int workOf(Pid<?> local) {
    return engine.process(local) instanceof Process<?> process ? process.work() : 0;
  }

  /**
   * A request that a local process run its {@linkplain Attachment#deferIdle deferred} {@code
   * onIdle}, if that is still due.
   *
   * @param ifUnused if not null, it stops for this reason unless it has work, or has had any since
   *     this call
   * @param ifAlive runs on the process's thread if it acts on the request but does not stop. It is
   *     given a reason if {@code onIdle} asked for a stop that would have dropped work.
   */
  public IdleRequest ifIdle(
      Pid<?> local, @Nullable Reason ifUnused, Consumer<Optional<Reason>> ifAlive) {
    Process<?> process = engine.process(local);
    return process != null ? new IdleStop(process, ifUnused, ifAlive) : DeadRequest.INSTANCE;
  }
}
