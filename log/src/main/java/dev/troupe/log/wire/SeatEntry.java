package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/**
 * All that one seat has of one name.
 *
 * @param promise the highest ballot that it has seen, which is at least that of the head
 */
public record SeatEntry(Bytes name, Ballot promise, Head head) {
  /** About what an entry, a request or an answer costs beside its name and state. */
  public static final int OVERHEAD_BYTES = 128;

  /** The higher promise and the higher head. */
  public SeatEntry merge(SeatEntry other) {
    return new SeatEntry(name, promise.max(other.promise), head.max(other.head));
  }

  public EntryDigest digest() {
    return new EntryDigest(name, promise, head.version());
  }

  public int weight() {
    return OVERHEAD_BYTES + name.length() + head.weight();
  }
}
