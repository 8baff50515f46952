package dev.troupe.log.wire;

/**
 * A stretch of a log in which no offset is given twice.
 *
 * @param id drawn at random
 * @param era changes when the cluster is restored or has lost logs. The next opening then begins a
 *     new epoch
 * @param number rises with each epoch of a name. A log's first has its ballot's minute, since a
 *     seat may still have an abandoned log of that name
 * @param began the offset before its first record
 */
public record Epoch(long id, long era, int number, long began) {
  /** Up to this offset the two have the same records. */
  public long sharedThrough(Epoch other) {
    if (id == other.id) {
      return Long.MAX_VALUE;
    }
    Epoch later = number > other.number ? this : other;
    return number == other.number ? Math.min(began, other.began) : later.began;
  }
}
