package dev.troupe.log.time;

import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a seat that is silent from one whose answers wait behind each other. Asking that one again
 * would only add to what waits. Thread-safe.
 */
public final class Silences {
  /** For so long at most do other answers excuse one that is missing. */
  private static final long LONGEST_EXCUSE_NANOS = Duration.ofMinutes(2).toNanos();

  private final Map<NodeId, Long> lastAnswers = new ConcurrentHashMap<>();

  /** Not for a refusal, which a seat can send while its disk hangs. */
  public void onAnswer(NodeId seat, long now) {
    lastAnswers.put(seat, now);
  }

  public void forget(NodeId seat) {
    lastAnswers.remove(seat);
  }

  /** For how long the seat has answered nothing, since it was {@code asked}. */
  public long nanosOf(NodeId seat, long asked, long now) {
    long excused = lastAnswers.getOrDefault(seat, asked) - asked;
    return now - asked - Math.clamp(excused, 0, LONGEST_EXCUSE_NANOS);
  }
}
