package dev.troupe.state;

import java.util.Set;

/**
 * One value; or several, after concurrent writes, until a later write replaces them all. A
 * subscriber is told each new set of values.
 */
public interface SharedRegister<T> extends Shared<Set<T>, Set<T>> {
  /**
   * Replaces the values that this node wrote since it started, or that the nodes in its reach have.
   */
  Write set(T value);

  /** Removes the values. */
  Write clear();
}
