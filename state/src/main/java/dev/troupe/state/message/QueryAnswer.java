package dev.troupe.state.message;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Answers a {@link Query}.
 *
 * @param intents of the removals that may have taken rows out of the slice, each once
 * @param removed encoded dots: those of the probe that are removed
 * @param unseen encoded dots: those expected that the node knows nothing of
 */
public record QueryAnswer(
    long id,
    Standing standing,
    Slice slice,
    List<Row> intents,
    Bytes removed,
    Bytes unseen,
    Coverage coverage) {
  /** How much an answer is worth, from least to most. */
  public enum Standing {
    /** The node cannot answer now. */
    DECLINED,
    /** The node has the rows, but no room to send them now. */
    BUSY,
    /** It is all that the node has, which may be any part of the key. */
    PARTIAL,
    /** It comes from a home that has caught up. */
    CAUGHT_UP
  }

  /** To anything but a search. */
  public QueryAnswer(
      long id, Standing standing, Slice slice, List<Row> intents, Bytes removed, Bytes unseen) {
    this(id, standing, slice, intents, removed, unseen, Coverage.NONE);
  }

  /** From a node that cannot answer now. */
  public static QueryAnswer declined(long id) {
    return new QueryAnswer(id, Standing.DECLINED, Slice.EMPTY, List.of(), Bytes.EMPTY, Bytes.EMPTY);
  }

  /** From a node that has no room for its answer now. */
  public static QueryAnswer busy(long id) {
    return declined(id).withStanding(Standing.BUSY);
  }

  /** Whether it says nothing about the rows. */
  public boolean isDeclined() {
    return standing == Standing.DECLINED || standing == Standing.BUSY;
  }

  /** The size of its rows and removal intents, without framing. */
  public int bytes() {
    return Row.bytes(slice.rows()) + Row.bytes(intents);
  }

  /** Whether it will do as a read. */
  public boolean caughtUp() {
    return standing == Standing.CAUGHT_UP;
  }

  /** Whether it lacks the row of an expected dot only if that has been removed. */
  public boolean hasSeenAll() {
    return !isDeclined() && unseen.length() == 0;
  }

  /** What two nodes know together: complete as far as the shorter slice goes. */
  public QueryAnswer join(QueryAnswer other) {
    var rows = new ArrayList<>(slice.rows());
    rows.addAll(other.slice.rows());
    boolean endsFirst =
        slice.hasMore()
            && (!other.slice.hasMore() || slice.next().compareTo(other.slice.next()) < 0);
    boolean learnsType = other.caughtUp() && slice.otherType().isEmpty();
    return new QueryAnswer(
        id,
        caughtUp() ? standing : other.standing,
        new Slice(
            rows,
            (endsFirst ? slice : other.slice).next(),
            (learnsType ? other.slice : slice).otherType()),
        withIntents(other.intents),
        removedByEither(other),
        isDeclined() ? other.unseen : unseenByBoth(other),
        coverage.and(other.coverage));
  }

  /** The same, worth more or less. */
  public QueryAnswer withStanding(Standing other) {
    return new QueryAnswer(id, other, slice, intents, removed, unseen, coverage);
  }

  /** The same with only some of its rows. */
  public QueryAnswer withRows(List<Row> some) {
    return new QueryAnswer(id, standing, slice.withRows(some), intents, removed, unseen, coverage);
  }

  /** Its removal intents and some more, each once. */
  public List<Row> withIntents(List<Row> more) {
    return intents.equals(more)
        ? intents
        : Stream.concat(intents.stream(), more.stream()).distinct().toList();
  }

  private Bytes removedByEither(QueryAnswer other) {
    if (removed.length() == 0 || other.removed.length() == 0) {
      return removed.length() > 0 ? removed : other.removed;
    }
    Dots either = Dots.decode(removed);
    either.addAll(Dots.decode(other.removed));
    return either.encode();
  }

  private Bytes unseenByBoth(QueryAnswer other) {
    if (hasSeenAll() || other.hasSeenAll()) {
      return Bytes.EMPTY;
    }
    return Dots.decode(unseen).intersection(Dots.decode(other.unseen)).encode();
  }
}
