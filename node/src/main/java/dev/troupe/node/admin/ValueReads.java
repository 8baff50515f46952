package dev.troupe.node.admin;

import dev.troupe.node.inspect.Refusal;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets only a few commands show stored values at once. A value may have 4 MiB, and takes tens of
 * times that while it is turned into JSON. Thread-safe.
 */
final class ValueReads {
  static final Set<String> COMMANDS = Set.of("saved", "list", "get");

  private static final long HEAP_FOR_EACH = 512L << 20;

  /** Less than another node waits for its answer. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private final Semaphore turns;

  ValueReads(long heapBytes) {
    turns = new Semaphore(Math.clamp(heapBytes / HEAP_FOR_EACH, 1, 64), true);
  }

  /** Blocks. */
  AdminReply inTurn(Supplier<AdminReply> command) {
    if (!awaitTurn()) {
      throw Refusal.unavailable("Too many stored values are being read. Try again");
    }
    try {
      return command.get();
    } finally {
      turns.release();
    }
  }

  private boolean awaitTurn() {
    try {
      return turns.tryAcquire(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
