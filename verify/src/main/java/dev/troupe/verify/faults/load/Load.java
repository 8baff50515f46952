package dev.troupe.verify.faults.load;

/**
 * How much the clients of a run do.
 *
 * @param slowdown divides their rates
 * @param basic leaves out registers, flags, maps, topics, and the users and entities that keep
 *     moving
 * @param mild leaves out parcels, slow stop hooks, second writers of an element and agreed reads
 */
public record Load(int slowdown, boolean basic, boolean mild) {
  /**
   * What so many cores can bear. Undivided it takes a core a node, or 0.8 if basic, and 0.4 more
   * unless it is mild.
   */
  public static Load bearable(int nodes, boolean basic, boolean mild, int cores) {
    int fifths = nodes * ((basic ? 4 : 5) + (mild ? 0 : 2));
    return new Load(Math.ceilDiv(fifths, 5 * cores), basic, mild);
  }

  @Override
  public String toString() {
    return "1/%d of the %s%s load"
        .formatted(slowdown, mild ? "mild " : "", basic ? "basic" : "whole");
  }
}
