package dev.troupe.state.service;

import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.schedule.Wait;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds a node's processes back while a send that is made on their behalf has yet to leave. */
final class SendWaits {
  private static final long PATIENCE = Duration.ofSeconds(1).toNanos();

  /** Nobody waits for so long, or a cut would stall a process for each group that it uses. */
  private static final long AFTER_GIVING_UP = Duration.ofSeconds(10).toNanos();

  private final Engine engine;

  /** When a wait last ran out. */
  private volatile @Nullable Long gaveUpAt;

  SendWaits(Engine engine) {
    this.engine = engine;
  }

  void await(CompletableFuture<?> sent) {
    if (sent.isDone()
        || !(Engine.currentProcess() instanceof Pid<?> caller && caller.node().equals(engine.id()))
        || (gaveUpAt instanceof Long last && engine.nanoTime() - last < AFTER_GIVING_UP)) {
      return;
    }
    var left = new Wait();
    var _ = sent.whenComplete((_, _) -> left.open());
    engine.await(left, PATIENCE);
    if (!sent.isDone()) {
      gaveUpAt = engine.nanoTime();
    }
  }
}
