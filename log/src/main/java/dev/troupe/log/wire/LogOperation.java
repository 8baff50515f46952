package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/** What a holder asks of one seat. Each may be repeated. */
public sealed interface LogOperation {
  /** The kind and the id, as the seats store them. */
  Bytes name();

  /** About how many bytes it takes on the wire. */
  int weight();

  /**
   * Refuse all lower ballots from now on, and return the head.
   *
   * @param mostBytes as for a {@link Read}. A seat that tells only the size promises nothing
   */
  record Promise(Bytes name, Ballot ballot, int mostBytes) implements LogOperation {
    public Promise(Bytes name, Ballot ballot) {
      this(name, ballot, 0);
    }

    @Override
    public int weight() {
      return SeatEntry.OVERHEAD_BYTES + name.length();
    }
  }

  /**
   * Return the head, unless a ballot above the head's was promised. It changes nothing.
   *
   * @param mostBytes of a larger state, tell only the {@linkplain Verdict.NotNow#stateBytes size}.
   *     0 allows any
   */
  record Read(Bytes name, int mostBytes) implements LogOperation {
    public Read(Bytes name) {
      this(name, 0);
    }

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
