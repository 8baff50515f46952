package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.time.Alarm;
import dev.troupe.process.time.ProcessTiming;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The end of an entity that has stopped itself, until the cluster has stored that. Meanwhile this
 * is the dead process's only attachment.
 *
 * <p>Invariant: its reason and its farewell are told only once the entity is sure not to start
 * again unless it is used. Its signals wait no longer than those of any process that has ended.
 */
final class UnconfirmedEnd implements Attachment {
  private final Process<?> process;
  private final Runnable farewell;
  private final long endedAt;
  private final CompletableFuture<Boolean> isConfirmed = new CompletableFuture<>();
  private volatile @Nullable Alarm alarm;

  UnconfirmedEnd(Process<?> process, @Nullable Farewell<?> farewell) {
    this.process = process;
    this.farewell = farewell == null ? () -> {} : farewell.sendLater(process);
    endedAt = process.engine.nanoTime();
  }

  /** From any thread. The first outcome stands. */
  void settle(boolean confirmed) {
    isConfirmed.complete(confirmed);
  }

  /** Has {@code announce} run once, on a worker, with the reason that watchers are to get. */
  void await(Reason ifConfirmed, Consumer<Reason> announce) {
    at(ProcessTiming.BEFORE_THE_WARNING, this::warn);
    if (process.engine.isClosed()) {
      settle(false);
    }
    var _ =
        isConfirmed.thenAccept(
            confirmed -> process.engine.execute(() -> tell(confirmed, ifConfirmed, announce)));
  }

  @Override
  public void release(Pid<?> pid, Reason reason) {
    settle(false);
  }

  private void warn() {
    if (!isConfirmed.isDone()) {
      if (!process.hasWarnedOfTheEnd()) {
        process.warnOfTheEnd();
      }
      at(ProcessTiming.AFTER_THE_END, () -> settle(false));
    }
  }

  private void tell(boolean confirmed, Reason reason, Consumer<Reason> announce) {
    if (alarm instanceof Alarm due) {
      due.cancel();
    }
    if (!confirmed) {
      announce.accept(process.engine.isClosing() ? Reason.SHUTDOWN : Reason.NAME_LOST);
      return;
    }
    try {
      farewell.run();
    } finally {
      announce.accept(reason);
    }
  }

  private void at(Duration afterTheEnd, Runnable step) {
    EngineCore engine = process.engine;
    long delay = Math.max(0, endedAt + afterTheEnd.toNanos() - engine.nanoTime());
    alarm = engine.clock().after(delay, () -> engine.execute(step));
  }
}
