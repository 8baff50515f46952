package dev.troupe.process.schedule;

/**
 * Tells Troupe's threads from the application's. Troupe's run the callbacks of many unrelated
 * futures, and must never be held up on behalf of one.
 */
public final class OwnThreads {
  private static final ScopedValue<Boolean> MARK = ScopedValue.newInstance();

  private OwnThreads() {}

  /** The body for any thread, other than a worker, on which an application's callback may run. */
  public static Runnable marked(Runnable body) {
    return () -> ScopedValue.where(MARK, true).run(body);
  }

  /** Whether the calling thread is a worker, or has a {@link #marked} body. */
  public static boolean includeCaller() {
    return TaskThread.current() != null || MARK.isBound();
  }

  /** Whether the calling thread may be made to wait. A worker may, since another takes its seat. */
  public static boolean mayHoldCaller() {
    return TaskThread.current() != null || !MARK.isBound();
  }
}
