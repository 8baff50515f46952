package dev.troupe.tidewire.chat;

import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A write whose outcome a test decides. */
public final class StagedWrite extends Write {
  private final CompletableFuture<WriteOutcome> outcome;

  public StagedWrite(CompletableFuture<WriteOutcome> outcome) {
    this.outcome = outcome;
  }

  @Override
  public CompletableFuture<WriteOutcome> outcome() {
    return outcome;
  }

  @Override
  public Write retry() {
    return this;
  }

  @Override
  public Write retrying(Duration patience) {
    return this;
  }
}
