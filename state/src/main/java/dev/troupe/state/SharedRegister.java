package dev.troupe.state;

import java.util.Set;

/**
 * One value; or several, after concurrent writes, until a later write replaces them all. A
 * subscriber is told each new set of values.
 */
public interface SharedRegister<T> extends Shared<Set<T>, Set<T>> {
  /**
   * Replaces the values that this node wrote since it started, or that the nodes in its reach have.
   * It may do without one slow node.
   *
   * <p>If another version of the application wrote them, they may have fields that this version
   * does not know. Those are kept, at the same place in the new value. Where there is no such
   * place, or a value has a constant that this version lacks, the write is refused with {@link
   * WriteOutcome.Why#UNKNOWN_PARTS}.
   *
   * <p>It is refused as {@code UNAVAILABLE} if such fields may have been cleared out of its reach:
   * while no home answers, or while a home and two more nodes are away.
   */
  Write set(T value);

  /** Like {@link #set}, but erases whatever this version does not know. */
  Write overwrite(T value);

  /** Removes the values. */
  Write clear();
}
