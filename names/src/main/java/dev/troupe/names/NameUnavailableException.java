package dev.troupe.names;

import dev.troupe.process.Reason;

/** A name's holder could not be found, started or waited for. */
public final class NameUnavailableException extends RuntimeException {
  private final Reason reason;

  /** {@code problem} says which name, what happened and what to do. */
  public NameUnavailableException(String problem, Reason reason) {
    super(problem, null, false, false);
    this.reason = reason;
  }

  /** What a monitor of the name would have been told. */
  public Reason reason() {
    return reason;
  }
}
