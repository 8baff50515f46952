package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/** An {@link Entry} without its state. */
public record Digest(Bytes name, Ballot promise, Version version) {
  /** Whether a seat that has {@code other} would learn something from this. */
  public boolean addsTo(Digest other) {
    return promise.isAbove(other.promise) || version.isAbove(other.version);
  }
}
