package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/** A {@link SeatEntry} without its state. */
public record EntryDigest(Bytes name, Ballot promise, Version version) {
  /** Whether a seat that has {@code other} would learn something from this. */
  public boolean addsTo(EntryDigest other) {
    return promise.isAbove(other.promise) || version.isAbove(other.version);
  }
}
