package dev.troupe.node;

import dev.troupe.node.stall.Spool;

/**
 * Keeps a log that nobody reads, such as a pipe to a collector that hangs, from freezing a node.
 */
public final class StandardStreams {
  private StandardStreams() {}

  /**
   * From now on no thread of this JVM waits in {@code System.out} or {@code System.err}. Each holds
   * back a MiB, and past that it drops what is written and later says how much. Meanwhile {@code
   * status} warns. Call it first in {@code main}.
   */
  public static void neverBlock() {
    Spool.installOnConsole();
  }

  /**
   * Waits a few seconds at most for what is held back. The JVM's exit does so too, but does not
   * wait for what another shutdown hook writes later.
   */
  public static void awaitWritten() {
    Spool.awaitConsole();
  }
}
