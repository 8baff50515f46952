package dev.troupe.log.wire;

import java.util.ArrayList;
import java.util.List;

/**
 * A stretch of a log in which no offset is given twice.
 *
 * @param id drawn at random
 * @param era changes when the cluster is restored or has lost logs. The next opening then begins a
 *     new epoch
 * @param number rises with each epoch of a name. A log's first has its ballot's minute, since a
 *     seat may still have an abandoned log of that name
 * @param began the offset before its first record
 * @param shift what readers see added to its offsets, which are stored without a break
 * @param earlier all epochs before it, the oldest first. Their records keep their ids and offsets
 */
public record Epoch(long id, long era, int number, long began, long shift, List<Ended> earlier) {
  /** An epoch, and the last of its offsets that is still in the log. */
  public record Ended(long id, long last, long shift) {}

  /** A log's first. */
  public Epoch(long id, long era, int number, long began) {
    this(id, era, number, began, 0, List.of());
  }

  /**
   * The one that follows this, if this ends at {@code last}. Readers see its records above {@code
   * start}.
   */
  public Epoch next(long nextId, long nextEra, long last, long start) {
    List<Ended> all = new ArrayList<>(earlier);
    all.add(new Ended(id, last, shift));
    return new Epoch(
        nextId, nextEra, number + 1, last, Math.max(shift, start - last), List.copyOf(all));
  }

  /** Up to this offset the two have the same records. */
  public long sharedThrough(Epoch other) {
    if (id == other.id) {
      return Long.MAX_VALUE;
    }
    Epoch later = number > other.number ? this : other;
    return number == other.number ? Math.min(began, other.began) : later.began;
  }
}
