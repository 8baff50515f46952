package dev.troupe.names.route;

import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.TaskEngine;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds back those who would flood a successor that has not started, and nobody else. After each
 * allowance, a sender waits for room in its mailbox as an offer would. It waits for {@link
 * NamesTiming#HOLD_BACK} at most, since the start may depend on it. Thread-safe.
 */
final class HeavySenders {
  private static final int ALLOWANCE_BYTES = 256 << 10;

  /** About what a message weighs in a mailbox, beyond its own weight. */
  private static final int BYTES_PER_LETTER = 32;

  private static final int MOST_COUNTED = 100_000;
  private static final long BETWEEN_LOOKS = Duration.ofMillis(20).toNanos();

  private final Map<Long, Long> drawn = new ConcurrentHashMap<>();
  private volatile boolean hasStarted;

  /** The calling process or thread has sent a message. */
  void count(int bytes) {
    if (drawn.size() >= MOST_COUNTED) {
      drawn.clear();
    }
    drawn.merge(caller(), (long) bytes + BYTES_PER_LETTER, Long::sum);
  }

  void holdBack(TaskEngine engine, AnyPid<?> successor) {
    if (drawn.getOrDefault(caller(), 0L) < ALLOWANCE_BYTES || !OwnThreads.mayHoldCaller()) {
      return;
    }
    drawn.remove(caller());
    long deadline = engine.nanoTime() + NamesTiming.HOLD_BACK.toNanos();
    while (!hasStarted && !successor.admit(ALLOWANCE_BYTES) && engine.nanoTime() < deadline) {
      engine.await(new Wait(), BETWEEN_LOOKS);
    }
  }

  void onStarted() {
    hasStarted = true;
  }

  private static long caller() {
    long process = Route.callersNumber();
    return process != 0 ? process : -Thread.currentThread().threadId();
  }
}
