package dev.troupe.log.wire;

/** A seat's answer to a {@link LogOperation}. What it agrees to is synced by then. */
public sealed interface Verdict {
  /** About how many bytes it takes on the wire. */
  default int weight() {
    return SeatEntry.OVERHEAD_BYTES;
  }

  record Promised(Head head) implements Verdict {
    @Override
    public int weight() {
      return SeatEntry.OVERHEAD_BYTES + head.weight();
    }
  }

  record Stored() implements Verdict {}

  /** It has promised a higher ballot. */
  record Outbid(Ballot promise) implements Verdict {}

  /**
   * It has another roster, has yet to merge, or cannot use its disk. It may have acted anyway.
   *
   * @param stateBytes if not 0, the only reason is that its state is larger than the asker takes
   */
  record NotNow(int stateBytes) implements Verdict {
    public NotNow() {
      this(0);
    }
  }
}
