package dev.troupe.process;

/**
 * Unwinds a handler whose process has been killed. Java cannot stop a thread, so the runtime
 * interrupts it and throws this from whatever it still asks for. Let it pass.
 */
public final class KilledError extends Error {
  /** Refuses a request of the dead process {@code pid}. */
  public KilledError(Pid<?> pid) {
    super(pid + " is dead", null, false, false);
  }
}
