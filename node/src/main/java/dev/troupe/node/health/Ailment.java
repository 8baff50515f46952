package dev.troupe.node.health;

/** What can be wrong with a machine that still runs. */
public enum Ailment {
  DISK("a slow disk"),
  LINK("a bad link"),

  /** It is behind with its work, and yet its host or its neighbours have much of its cores. */
  CORES("too few cores"),

  /** The same, and so far behind for so long that it cannot serve its own clients either. */
  STALLS("too few cores even for its clients");

  private final String words;

  Ailment(String words) {
    this.words = words;
  }

  /** It completes "The node has". */
  public String inWords() {
    return words;
  }
}
