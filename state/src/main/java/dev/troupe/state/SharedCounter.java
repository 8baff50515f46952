package dev.troupe.state;

/**
 * The sum of all that was added on any node. A subscriber is told each new sum. The sum is exact:
 * while no {@code long} holds it, reads fail and subscriptions end with {@link
 * ArithmeticException}.
 *
 * <p>It never wraps. Reads throw {@link ArithmeticException} while its sum does not fit a {@code
 * long}.
 */
public interface SharedCounter extends Shared<Long, Long> {
  /**
   * Adds an amount, which may be negative. After an unknown outcome use {@link Write#retry}: adding
   * again may count twice.
   */
  Write add(long amount);

  /** Adds one. */
  default Write increment() {
    return add(1);
  }

  /**
   * Undoes every {@link #add} that it observes. Only amounts that are added concurrently stay, and
   * concurrent resets never subtract an amount twice.
   */
  Write reset();
}
