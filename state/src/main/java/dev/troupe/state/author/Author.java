package dev.troupe.state.author;

/**
 * One run of an entity, which is a process that the cluster keeps alive under a name. It is an
 * attachment of that process, which is how a write learns who made it. Thread-safe.
 *
 * <p>Shared state uses this to put the writes of all runs of one entity in one order, wherever they
 * ran and whenever those writes arrive.
 */
public interface Author {
  /** The name that all runs of the entity share. */
  String name();

  /**
   * Counts a write as open, so that the name is not given up voluntarily before {@link #endWrite}.
   * Returns false, and counts nothing, if this run has ended.
   */
  boolean beginWrite();

  /** A write that was counted has its outcome. */
  void endWrite();

  /**
   * A fencing token, or 0 if none has been drawn yet. If {@link #holdsName} is true afterwards, it
   * is greater than any that the entity has used on another node, and no less than any it has used
   * on this one.
   */
  long token();

  /** Tries to draw a token, and runs {@code then} on any thread when that has worked or failed. */
  void drawToken(Runnable then);

  /** Whether this node still holds the name, so that no later run can have begun elsewhere. */
  boolean holdsName();

  /**
   * Equal for two runs only if this node has held the name without a break from one to the other.
   */
  default Object hold() {
    return this;
  }
}
