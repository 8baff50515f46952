package dev.troupe.log.wire;

import dev.troupe.process.Bytes;
import java.util.List;
import java.util.Optional;

/** A seat's answer to a {@link LogQuestion}. */
public sealed interface LogReply {
  /**
   * To a fetch.
   *
   * @param goneThrough the records that were asked for, up to this offset, have expired, are hidden
   *     from this reader, or are on no seat
   * @param isOfRoster whether the seat served the asker's roster
   * @param hasForgotten whether it has lost its store, and has yet to fetch all its blocks again
   * @param floor all records up to this offset have expired for good, be they asked for or not
   * @param goneBytes of all that was ever appended, at least so much has expired or was replaced
   * @param lostThrough if it is above the floor, some of those that are gone up to here were lost
   */
  record Fetched(
      List<Block> blocks,
      long goneThrough,
      boolean isOfRoster,
      boolean hasForgotten,
      long floor,
      long goneBytes,
      long lostThrough)
      implements LogReply {
    public Fetched(List<Block> blocks, long goneThrough, boolean isOfRoster, long floor) {
      this(blocks, goneThrough, isOfRoster, false, floor, 0, 0);
    }

    public Fetched havingForgotten(boolean has) {
      return new Fetched(blocks, goneThrough, isOfRoster, has, floor, goneBytes, lostThrough);
    }

    public Fetched withGoneBytes(long bytes) {
      return new Fetched(blocks, goneThrough, isOfRoster, hasForgotten, floor, bytes, lostThrough);
    }

    public Fetched withLostThrough(long offset) {
      return new Fetched(blocks, goneThrough, isOfRoster, hasForgotten, floor, goneBytes, offset);
    }
  }

  /** To an offer or to mentions: for each name, the home needs no block up to this offset. */
  record Whole(List<Long> through) implements LogReply {
    /** In place of an offset: the home needs the entry itself. */
    public static final long BEHIND = -1;
  }

  /**
   * A page of names.
   *
   * @param entries without their states and records
   * @param through the last name that was looked at, or none if there are no more
   */
  record Named(List<SeatEntry> entries, Optional<Bytes> through) implements LogReply {}

  /** The entry that was asked for, if it is newer. */
  record Latest(Optional<SeatEntry> entry) implements LogReply {}

  /** The seat has another roster, cannot use its disk, or does not answer. */
  record None() implements LogReply {}
}
