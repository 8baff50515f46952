package dev.troupe.state;

/** A boolean for which enabling wins over a concurrent disabling. It starts as false. */
public interface SharedFlag extends Shared<Boolean, Boolean> {
  /** Makes it true. */
  Write enable();

  /** Makes it false. */
  Write disable();
}
