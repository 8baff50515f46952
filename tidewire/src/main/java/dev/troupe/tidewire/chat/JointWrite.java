package dev.troupe.tidewire.chat;

import dev.troupe.state.Write;
import dev.troupe.state.WriteFailedException;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes that are made and retried together. It is acknowledged once all of them are. */
final class JointWrite extends Write {
  private final List<Write> parts;
  private final CompletableFuture<WriteOutcome> outcome;

  JointWrite(List<Write> parts) {
    this.parts = parts;
    outcome =
        parts.stream()
            .map(Write::outcome)
            .reduce((one, other) -> one.thenCombine(other, JointWrite::together))
            .orElseThrow();
    var _ =
        outcome.thenAccept(
            result -> {
              if (result instanceof WriteOutcome.Acknowledged acknowledged) {
                complete(acknowledged);
              } else {
                completeExceptionally(new WriteFailedException(result));
              }
            });
  }

  @Override
  public CompletableFuture<WriteOutcome> outcome() {
    return outcome.copy();
  }

  @Override
  public Write retry() {
    return new JointWrite(parts.stream().map(Write::retry).toList());
  }

  @Override
  public Write retrying(Duration patience) {
    return new JointWrite(parts.stream().map(it -> it.retrying(patience)).toList());
  }

  private static WriteOutcome together(WriteOutcome one, WriteOutcome other) {
    return one.getClass() == other.getClass()
        ? one
        : new WriteOutcome.Unknown("its parts have ended as " + one + " and " + other);
  }
}
