package dev.troupe.state.message;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Row;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Answers a {@link Query}.
 *
 * @param traces of the removals that may have taken rows out of the slice, each once
 * @param removed encoded dots: those of the probe that are removed
 * @param unseen encoded dots: those expected that the node knows nothing of
 */
public record Answer(
    long id,
    Standing standing,
    Slice slice,
    List<Row> traces,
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
  public Answer(
      long id, Standing standing, Slice slice, List<Row> traces, Bytes removed, Bytes unseen) {
    this(id, standing, slice, traces, removed, unseen, Coverage.NONE);
  }

  /** From a node that cannot answer now. */
  public static Answer declined(long id) {
    return new Answer(id, Standing.DECLINED, Slice.EMPTY, List.of(), Bytes.EMPTY, Bytes.EMPTY);
  }

  /** From a node that has no room for its answer now. */
  public static Answer busy(long id) {
    return declined(id).withStanding(Standing.BUSY);
  }

  /** Whether it says nothing about the rows. */
  public boolean isDeclined() {
    return standing == Standing.DECLINED || standing == Standing.BUSY;
  }

  /** The size of its rows and traces, without framing. */
  public int bytes() {
    return Row.bytes(slice.rows()) + Row.bytes(traces);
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
  public Answer join(Answer other) {
    var rows = new ArrayList<>(slice.rows());
    rows.addAll(other.slice.rows());
    boolean endsFirst =
        slice.hasMore()
            && (!other.slice.hasMore() || slice.next().compareTo(other.slice.next()) < 0);
    boolean learnsType = other.caughtUp() && slice.otherType().isEmpty();
    return new Answer(
        id,
        caughtUp() ? standing : other.standing,
        new Slice(
            rows,
            (endsFirst ? slice : other.slice).next(),
            (learnsType ? other.slice : slice).otherType()),
        withTraces(other.traces),
        removedByEither(other),
        isDeclined() ? other.unseen : unseenByBoth(other),
        coverage.and(other.coverage));
  }

  /** The same, worth more or less. */
  public Answer withStanding(Standing other) {
    return new Answer(id, other, slice, traces, removed, unseen, coverage);
  }

  /** Its traces and some more, each once. */
  public List<Row> withTraces(List<Row> more) {
    return traces.equals(more)
        ? traces
        : Stream.concat(traces.stream(), more.stream()).distinct().toList();
  }

  private Bytes removedByEither(Answer other) {
    if (removed.length() == 0 || other.removed.length() == 0) {
      return removed.length() > 0 ? removed : other.removed;
    }
    Dots either = Dots.decode(removed);
    either.addAll(Dots.decode(other.removed));
    return either.encode();
  }

  private Bytes unseenByBoth(Answer other) {
    if (hasSeenAll() || other.hasSeenAll()) {
      return Bytes.EMPTY;
    }
    return Dots.decode(unseen).intersection(Dots.decode(other.unseen)).encode();
  }
}
