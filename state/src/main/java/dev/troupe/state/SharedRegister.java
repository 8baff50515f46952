package dev.troupe.state;

import java.util.Set;

/**
 * One value; or several, after concurrent writes, until a later write replaces them all. A
 * subscriber is told each new set of values.
 */
public interface SharedRegister<T> extends Shared<Set<T>, Set<T>> {
  /** Replaces the values that the key's homes or this node know of. */
  Write set(T value);

  /** Removes the values. */
  Write clear();
}
