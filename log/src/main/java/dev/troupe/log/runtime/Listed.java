package dev.troupe.log.runtime;

/**
 * One log of a kind, as a majority of its seats has it.
 *
 * @param furthest no record above this was acknowledged when the list was asked for. Read up to it
 *     only if the holder had acknowledged as much before that
 */
public record Listed(String id, Tip tip, Tip furthest) {
  /** The last offset of {@link #furthest}. */
  public long mayReach() {
    return furthest.last();
  }

  /** Whether only its holder, or its next opening, can tell where it ends. */
  public boolean mayHaveMore() {
    return mayReach() > tip.last();
  }
}
