package dev.troupe.suite;

import java.time.Duration;

/** What a test may ask about the run that it is part of. The JVMs that it starts may ask too. */
public final class Suite {
  /** The environment variable that holds the number of cores of the whole run. */
  public static final String CORES = "TROUPE_SUITE_CORES";

  /** The environment variable that {@code bin/verify deadlines} sets to {@code true}. */
  public static final String DEADLINES = "TROUPE_SUITE_DEADLINES";

  private static final int SLACK = 10;

  private Suite() {}

  /**
   * The cores of the whole run. A test that is smaller on a small machine takes its size from this:
   * {@code availableProcessors()} counts only its own {@link Cores}.
   */
  public static int cores() {
    String cores = System.getenv(CORES);
    return cores == null ? Runtime.getRuntime().availableProcessors() : Integer.parseInt(cores);
  }

  /**
   * A limit on wall-clock time at full size, which only a quiet machine can judge. It holds as
   * given in {@code bin/verify deadlines}. Elsewhere it is ten times as long, and only ends a wait
   * for what never comes. Mark the test with {@link Deadlines}.
   */
  public static Duration deadline(Duration limit) {
    return Boolean.parseBoolean(System.getenv(DEADLINES)) ? limit : limit.multipliedBy(SLACK);
  }
}
