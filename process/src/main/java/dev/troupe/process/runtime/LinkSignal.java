package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.function.Consumer;

/** The signal of a broken link as a watch, so that it can wait wherever that of a monitor can. */
public final class LinkSignal extends Watch {
  private final long owner;
  private final Consumer<Reason> signal;

  /** {@code signal} tells the process with the number {@code owner}. */
  public LinkSignal(long owner, Consumer<Reason> signal) {
    this.owner = owner;
    this.signal = signal;
  }

  @Override
  public void fire(Pid<?> pid, Reason reason) {
    signal.accept(reason);
  }

  @Override
  public boolean mayBeFor(long number) {
    return number == owner;
  }

  @Override
  public long owner() {
    return owner;
  }
}
