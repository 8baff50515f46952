package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import dev.troupe.process.schedule.Joins;
import dev.troupe.process.spi.StagedResult;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Ends a process whose handler seems to wait for its own end: it has {@linkplain
 * StagedResult#isCombined combined} the future of a write that has not begun, and stays in one join
 * that has no timeout. The JDK does not say which future is joined.
 *
 * <p>Invariant: a wrong guess does no more than any kill. To begin the write could commit half a
 * handler, and to fail only the future would deny a write that the living handler then makes.
 */
final class DeadlockWatch {
  private static final long BETWEEN_LOOKS = Duration.ofSeconds(1).toNanos();
  private static final int LOOKS = 5;

  private static final String PROBLEM =
      "a handler has waited 5 s for a future after it combined that of its save or publish with"
          + " others, as by allOf. That write begins only when the handler returns, or joins the"
          + " write's own future; join that first";

  private final Process<?> process;
  private final Thread handler = Thread.currentThread();
  private final Queue<StagedResult> futures = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Alarm alarm;
  private volatile boolean isClosed;

  DeadlockWatch(Process<?> process) {
    this.process = process;
    lookLater(null, 0);
  }

  void add(StagedResult future) {
    futures.add(future);
  }

  /** The write has begun, or never will. */
  void close() {
    isClosed = true;
    if (alarm instanceof Alarm set) {
      set.cancel();
    }
  }

  private void lookLater(@Nullable Object join, int looks) {
    EngineCore engine = process.engine;
    alarm = engine.clock.after(BETWEEN_LOOKS, () -> engine.execute(() -> look(join, looks + 1)));
  }

  private void look(@Nullable Object lastJoin, int looks) {
    Object join = Joins.of(handler);
    boolean isStillJoining =
        join != null && join == lastJoin && futures.stream().anyMatch(StagedResult::isCombined);
    if (isClosed) {
      return;
    }
    if (isStillJoining && looks >= LOOKS) {
      end();
    } else {
      lookLater(join, isStillJoining ? looks : 0);
    }
  }

  private void end() {
    var reason = new Reason.Failed(PROBLEM);
    if (process.isAlive()) {
      process.engine.reports.stopped(process.describe(), reason);
      process.terminate(reason);
    }
    // No interrupt ends a join.
    futures.forEach(future -> future.completeExceptionally(new IllegalStateException(PROBLEM)));
  }
}
