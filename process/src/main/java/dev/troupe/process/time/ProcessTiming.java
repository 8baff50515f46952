package dev.troupe.process.time;

import java.time.Duration;

/**
 * The runtime's times that must fit the promises, the streams and the look-ups of names. {@code
 * TimingTest} checks how.
 */
public final class ProcessTiming {
  /** How long a process that has ended waits for look-ups. Its signals are due after 5 s. */
  public static final Duration AFTER_THE_END = Duration.ofMillis(3500);

  /** Then it warns other nodes, so early that a stream delivers that or ends within those 5 s. */
  public static final Duration BEFORE_THE_WARNING = Duration.ofMillis(300);

  /** A sender with a full outbox is held back for so long at most. No look-up takes longer. */
  public static final Duration LONGEST_HOLD = Duration.ofSeconds(10);

  /** An overdraft lasts for this long at least, which no stream outlives without delivering. */
  public static final Duration OVERDRAFT = Duration.ofSeconds(5);

  /** A supervisor waits so long for a killed child's signal, which is due within five seconds. */
  public static final Duration KILL = Duration.ofSeconds(10);

  /** How long a process that is cut short may go on with its own steps, ahead of mail by name. */
  public static final Duration LAST_STEPS = Duration.ofSeconds(2);

  private ProcessTiming() {}
}
