package dev.troupe.verify.faults.load;

/**
 * How much the clients of a run do.
 *
 * @param slowdown divides their rates
 * @param basic leaves out registers, flags, maps, topics, and the users and entities that keep
 *     moving
 */
public record Load(int slowdown, boolean basic) {
  /** What this machine's cores can bear. Undivided it takes a core a node, or 0.8 if basic. */
  public static Load bearable(int nodes, boolean basic) {
    int fifths = nodes * (basic ? 4 : 5);
    return new Load(Math.ceilDiv(fifths, 5 * Runtime.getRuntime().availableProcessors()), basic);
  }

  @Override
  public String toString() {
    return "1/%d of the %s load".formatted(slowdown, basic ? "basic" : "whole");
  }
}
