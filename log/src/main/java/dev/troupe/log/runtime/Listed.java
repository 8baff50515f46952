package dev.troupe.log.runtime;

/**
 * One log of a kind, as a majority of its seats has it.
 *
 * @param mayReach no record above this was acknowledged when the list was asked for
 */
public record Listed(String id, Tip tip, long mayReach) {
  /** Whether only its holder, or its next opening, can tell where it ends. */
  public boolean mayHaveMore() {
    return mayReach > tip.last();
  }
}
