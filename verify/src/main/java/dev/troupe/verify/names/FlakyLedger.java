package dev.troupe.verify.names;

import dev.troupe.names.keeping.Ledger;
import dev.troupe.verify.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** One ledger for the whole cluster. It is slow, and sometimes fails, with or without an effect. */
final class FlakyLedger implements Ledger {
  private static final int FAILS_ONE_IN = 30;

  private final Simulation simulation;
  private final Map<Integer, Set<String>> shards = new HashMap<>();

  FlakyLedger(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public CompletionStage<?> add(int shard, List<String> names) {
    return attempt(() -> names(shard).addAll(names));
  }

  @Override
  public CompletionStage<?> remove(int shard, String name) {
    return attempt(() -> names(shard).remove(name));
  }

  @Override
  public CompletionStage<Boolean> contains(int shard, String name) {
    return attempt(() -> names(shard).contains(name));
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    return attempt(() -> List.copyOf(names(shard)));
  }

  private <T> CompletionStage<T> attempt(Supplier<T> operation) {
    var outcome = new CompletableFuture<T>();
    var delay = Duration.ofMillis(simulation.random().nextInt(1, 200));
    if (simulation.random().nextInt(FAILS_ONE_IN) > 0) {
      T result = operation.get();
      simulation.after(delay, () -> outcome.complete(result));
    } else {
      if (simulation.random().nextBoolean()) {
        var _ = operation.get();
      }
      simulation.after(delay, () -> outcome.completeExceptionally(new IllegalStateException()));
    }
    return outcome;
  }

  private Set<String> names(int shard) {
    return shards.computeIfAbsent(shard, _ -> new TreeSet<>());
  }
}
