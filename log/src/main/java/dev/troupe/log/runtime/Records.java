package dev.troupe.log.runtime;

import java.util.List;

/**
 * Consecutive records.
 *
 * @param after the offset before the first. If that is more than was asked for, those between are
 *     gone
 * @param blockBytes what the first one's block weighs now. A seat reads and sends that in one piece
 * @param floor for {@link Tip#doubtIn}: up to this stored offset a seat has deleted all
 */
public record Records(long after, List<LogRecord> all, int blockBytes, long floor) {
  /** For one who needs no weight. */
  public Records(long after, List<LogRecord> all) {
    this(after, all, 0, 0);
  }

  /** The offset from which to read on. */
  public long last() {
    return after + all.size();
  }

  /**
   * With the offsets that readers see, within those that were asked for and up to the first leap.
   */
  Records asShown(Tip tip, long askedAfter, long askedThrough) {
    long from = Math.max(askedAfter, Math.min(askedThrough, tip.shownAfter(after)));
    long shift = from - after;
    return new Records(
        from,
        all.stream()
            .takeWhile(it -> tip.shown(it.offset()) == it.offset() + shift)
            .map(it -> it.shiftedBy(shift))
            .toList(),
        blockBytes,
        floor);
  }
}
