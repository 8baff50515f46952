package dev.troupe.state.message;

import dev.troupe.process.Bytes;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;

/**
 * Answers a {@link Query}.
 *
 * @param removed encoded dots: those of the probe that are removed
 */
public record Answer(long id, Standing standing, Slice slice, Bytes removed) {
  /** How much an answer is worth, from least to most. */
  public enum Standing {
    /** The node cannot answer now. */
    DECLINED,
    /** It is all that the node has, which may be any part of the key. */
    PARTIAL,
    /** It comes from a home that has caught up. */
    CAUGHT_UP
  }

  /** From a node that cannot answer now. */
  public static Answer declined(long id) {
    return new Answer(id, Standing.DECLINED, Slice.EMPTY, Bytes.EMPTY);
  }

  /** Whether it will do as a read. */
  public boolean caughtUp() {
    return standing == Standing.CAUGHT_UP;
  }

  /** The same rows, without the claim that they are all. */
  public Answer asPartial() {
    return new Answer(id, Standing.PARTIAL, slice, removed);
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
        removed.length() > 0 ? removed : other.removed);
  }
}
