package dev.troupe.process.schedule;

/**
 * Tells Troupe's threads from the application's. Troupe's run the callbacks of many unrelated
 * futures, and must never be held up on behalf of one.
 */
public final class OwnThreads {
  /** Its value says whether the thread is {@link Pinned}. */
  private static final ScopedValue<Boolean> MARK = ScopedValue.newInstance();

  private OwnThreads() {}

  /** The body for any thread, other than a worker, on which an application's callback may run. */
  public static Runnable marked(Runnable body) {
    return () -> ScopedValue.where(MARK, false).run(body);
  }

  /** The same for a body that is run {@link Pinned}. */
  static Runnable markedAsPinned(Runnable body) {
    ScopedValue.Carrier pinned = ScopedValue.where(MARK, true);
    return () -> pinned.run(body);
  }

  /** Whether the calling thread needs no carrier to go on after a wait. */
  static boolean isCallerIndependent() {
    return !Thread.currentThread().isVirtual() || MARK.orElse(false);
  }

  /** Whether the calling thread is a worker, or has a {@link #marked} body. */
  public static boolean includeCaller() {
    return TaskThread.current() != null || MARK.isBound();
  }

  /** Whether the calling thread may be made to wait. A worker may, since another takes its slot. */
  public static boolean mayHoldCaller() {
    return TaskThread.current() != null || !MARK.isBound();
  }
}
