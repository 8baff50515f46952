package dev.troupe.names.simulation;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.keeping.EntityLedger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** One ledger for the whole cluster. It is slow, and sometimes fails, with or without an effect. */
public final class FlakyLedger implements EntityLedger {
  private static final int FAILS_ONE_IN = 30;

  private final Simulation simulation;
  private final Map<Integer, Map<String, Set<Long>>> shards = new HashMap<>();
  private final Map<String, Long> stops = new HashMap<>();

  public FlakyLedger(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public CompletionStage<?> addStarts(int shard, List<String> names, long stamp) {
    return attempt(() -> names.stream().map(name -> stamps(shard, name).add(stamp)).toList());
  }

  @Override
  public CompletionStage<?> removeStart(int shard, String name, long stamp) {
    return attempt(() -> stamps(shard, name).remove(stamp));
  }

  @Override
  public CompletionStage<?> addStop(int shard, String name, long stamp) {
    return attempt(() -> stops.merge(name, stamp, Math::max));
  }

  @Override
  public CompletionStage<List<Long>> starts(int shard, String name) {
    return attempt(() -> List.copyOf(stamps(shard, name)));
  }

  @Override
  public CompletionStage<Boolean> stillHasStart(int shard, String name, long stamp) {
    return attempt(() -> stamps(shard, name).contains(stamp));
  }

  @Override
  public CompletionStage<Long> lastStop(int shard, String name, Set<String> away) {
    return attempt(() -> stops.getOrDefault(name, 0L));
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    return attempt(
        () -> names(shard).keySet().stream().filter(it -> !stamps(shard, it).isEmpty()).toList());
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

  private Set<Long> stamps(int shard, String name) {
    return names(shard).computeIfAbsent(name, _ -> new TreeSet<>());
  }

  private Map<String, Set<Long>> names(int shard) {
    return shards.computeIfAbsent(shard, _ -> new TreeMap<>());
  }
}
