package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.concurrent.CompletableFuture;

/** The watch behind {@link Engine#whenDown}. */
final class FutureWatch extends Watch {
  final CompletableFuture<Reason> down = new CompletableFuture<>();

  private final Engine engine;
  private final long owner;

  FutureWatch(Engine engine) {
    this.engine = engine;
    owner = Turn.ofCaller().process instanceof Process<?> caller ? caller.number : 0;
  }

  @Override
  public void fire(Pid<?> pid, Reason reason) {
    engine.execute(() -> down.complete(reason));
  }

  @Override
  public long owner() {
    return owner;
  }
}
