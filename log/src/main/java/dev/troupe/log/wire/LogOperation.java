package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/** What a holder asks of one seat. Each may be repeated. */
public sealed interface LogOperation {
  /** The kind and the id, as the seats store them. */
  Bytes name();

  /** About how many bytes it takes on the wire. */
  int weight();

  /** Refuse all lower ballots from now on, and return the head. */
  record Promise(Bytes name, Ballot ballot) implements LogOperation {
    @Override
    public int weight() {
      return SeatEntry.OVERHEAD_BYTES + name.length();
    }
  }

  /** Return the head, unless a ballot above the head's was promised. It changes nothing. */
  record Read(Bytes name) implements LogOperation {
    @Override
    public int weight() {
      return SeatEntry.OVERHEAD_BYTES + name.length();
    }
  }

  /**
   * Store this head, unless a higher ballot was promised.
   *
   * @param entry the head with its ballot as the promise, in the format of the disk
   */
  record Commit(Bytes name, Bytes entry) implements LogOperation {
    @Override
    public int weight() {
      return SeatEntry.OVERHEAD_BYTES + name.length() + entry.length();
    }
  }
}
