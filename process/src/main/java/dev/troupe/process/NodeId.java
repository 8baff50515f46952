package dev.troupe.process;

import org.jspecify.annotations.Nullable;

/**
 * One start of one node.
 *
 * @param name stays the same over restarts
 * @param incarnation is new at each start; it is only compared for equality
 */
public record NodeId(String name, long incarnation) {
  /** It is written out, since a record's own is slow until compiled, and a mass death needs it. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof NodeId id && incarnation == id.incarnation && name.equals(id.name));
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Long.hashCode(incarnation);
  }

  @Override
  public String toString() {
    return name + "#" + Long.toUnsignedString(incarnation, 36);
  }
}
