package dev.troupe.process.time;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a warning from flooding the log: within a period each subject gets one line, and only so
 * many subjects do. Thread-safe, and a subject that has had its line takes no lock.
 */
public final class LogThrottle {
  private final long periodNanos;
  private final int mostSubjects;
  private final Map<String, Long> loggedAt = new ConcurrentHashMap<>();

  /** For a warning that has one subject. */
  public LogThrottle(Duration period) {
    this(period, 1);
  }

  /** It remembers no more than {@code mostSubjects}, so others may choose those. */
  public LogThrottle(Duration period, int mostSubjects) {
    this.periodNanos = period.toNanos();
    this.mostSubjects = mostSubjects;
  }

  /** Whether to log a line about the one subject now. */
  public boolean admits(long nanoTime) {
    return admits("", nanoTime);
  }

  /** Whether to log a line about this subject now. */
  public boolean admits(String subject, long nanoTime) {
    if (loggedAt.get(subject) instanceof Long last && nanoTime - last < periodNanos) {
      return false;
    }
    synchronized (this) {
      loggedAt.values().removeIf(last -> nanoTime - last >= periodNanos);
      return loggedAt.size() < mostSubjects && loggedAt.putIfAbsent(subject, nanoTime) == null;
    }
  }
}
