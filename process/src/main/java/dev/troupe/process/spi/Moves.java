package dev.troupe.process.spi;

import dev.troupe.process.Reason;

/** What the runtime knows of processes that stop in order to go on elsewhere. */
public final class Moves {
  /**
   * Why such a process stops. To those linked to it, that is like a death on another node, even if
   * they share its node: it does not mean that their own work is done.
   */
  public static final Reason MOVED = new Reason.Shutdown("moved");

  private Moves() {}
}
