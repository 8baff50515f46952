package dev.troupe.node.health;

/** What can be wrong with a machine that still runs. */
public enum Ailment {
  DISK("a slow disk"),
  LINK("a bad link");

  private final String words;

  Ailment(String words) {
    this.words = words;
  }

  /** It completes "The node has". */
  public String inWords() {
    return words;
  }
}
