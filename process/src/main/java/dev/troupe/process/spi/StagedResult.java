package dev.troupe.process.spi;

/** The future of a write that begins when the running handler returns, as the runtime sees it. */
public interface StagedResult {
  /** Has the calling process ended if its handler seems to wait for this for ever. */
  static void watch(StagedResult result) {
    if (Caller.current() instanceof Caller caller) {
      caller.onStaged(result);
    }
  }

  /** Whether a future that does not tell of a join, such as {@code allOf}, depends on it. */
  boolean isCombined();

  /** Fails it, unless it is complete. */
  boolean completeExceptionally(Throwable failure);
}
