package dev.troupe.state.message;

import dev.troupe.process.Bytes;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;

/**
 * Answers a {@link Query}.
 *
 * @param caughtUp whether this comes from a home that has caught up; if not, it is no read
 * @param removed encoded dots: those of the probe that are removed
 */
public record Answer(long id, boolean caughtUp, Slice slice, Bytes removed) {
  /** From a node that cannot answer now. */
  public static Answer declined(long id) {
    return new Answer(id, false, Slice.EMPTY, Bytes.EMPTY);
  }

  /** What two nodes know together: complete as far as the shorter slice goes. */
  public Answer join(Answer other) {
    var rows = new ArrayList<>(slice.rows());
    rows.addAll(other.slice.rows());
    boolean endsFirst =
        slice.hasMore()
            && (!other.slice.hasMore() || slice.next().compareTo(other.slice.next()) < 0);
    String otherType =
        other.caughtUp && slice.otherType().isEmpty() ? other.slice.otherType() : slice.otherType();
    return new Answer(
        id,
        caughtUp || other.caughtUp,
        new Slice(rows, endsFirst ? slice.next() : other.slice.next(), otherType),
        removed.length() > 0 ? removed : other.removed);
  }
}
