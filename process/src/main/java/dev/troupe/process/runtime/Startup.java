package dev.troupe.process.runtime;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Reason;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a spawner, once, how a start went. A failed start is reported here and not by a signal. */
final class Startup {
  private final Process<?> process;
  private final @Nullable ProcessMonitor monitor;
  private final Consumer<@Nullable CallFailedException> listener;
  private final AtomicBoolean decided = new AtomicBoolean();

  /** {@code listener} gets null on success. It must be brief. */
  Startup(
      Process<?> process,
      @Nullable ProcessMonitor monitor,
      Consumer<@Nullable CallFailedException> listener) {
    this.process = process;
    this.monitor = monitor;
    this.listener = listener;
  }

  void succeed() {
    if (decided.compareAndSet(false, true)) {
      listener.accept(null);
    }
  }

  void fail(Reason reason) {
    if (!decided.compareAndSet(false, true)) {
      return;
    }
    if (process.parent != null) {
      process.parent.unlinkFrom(process);
    }
    if (monitor != null) {
      monitor.cancel();
    }
    listener.accept(new CallFailedException("The start of " + process, reason));
  }
}
