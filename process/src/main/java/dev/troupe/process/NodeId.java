package dev.troupe.process;

/**
 * One start of one node.
 *
 * @param name stays the same over restarts
 * @param incarnation is new at each start; it is only compared for equality
 */
public record NodeId(String name, long incarnation) {
  @Override
  public String toString() {
    return name + "#" + Long.toUnsignedString(incarnation, 36);
  }
}
