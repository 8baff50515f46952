package dev.troupe.testkit.cluster;

/** Something wrong with the network, until it is healed. Damage adds up. */
public interface Damage extends AutoCloseable {
  /** Undoes it, and no other damage. A second call does nothing. */
  void heal();

  /** Heals it. */
  @Override
  default void close() {
    heal();
  }
}
