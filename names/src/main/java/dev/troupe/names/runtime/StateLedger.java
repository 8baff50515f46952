package dev.troupe.names.runtime;

import dev.troupe.names.keeping.Ledger;
import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;

/** The ledger as one shared set for each shard. */
public record StateLedger(State state) implements Ledger {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int PAGE = 2048;

  @Override
  public CompletionStage<?> add(int shard, List<String> names) {
    return set(shard).addAll(names).retrying(PATIENCE);
  }

  @Override
  public CompletionStage<?> remove(int shard, String name) {
    return set(shard).remove(name).retrying(PATIENCE);
  }

  @Override
  public CompletionStage<Boolean> contains(int shard, String name) {
    List<String> homes = state.homes(key(shard));
    var verdict = new CompletableFuture<Boolean>();
    var yes = new AtomicInteger();
    var no = new AtomicInteger();
    List<CompletableFuture<?>> votes = new ArrayList<>();
    for (String home : homes) {
      SharedSet<String> copy = state.replica(home).set(key(shard), String.class);
      votes.add(
          copy.contains(name)
              .thenAccept(
                  present -> {
                    if ((present ? yes : no).incrementAndGet() > homes.size() / 2) {
                      verdict.complete(present);
                    }
                  }));
    }
    CompletableFuture.allOf(votes.toArray(CompletableFuture[]::new))
        .whenComplete(
            (_, _) -> {
              if (!verdict.isDone()) {
                verdict.completeExceptionally(new IllegalStateException("No majority of " + homes));
              }
            });
    return verdict;
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    SharedSet<String> set = set(shard);
    return set.page(PAGE).thenCompose(page -> readOn(set, page, new ArrayList<>()));
  }

  private static CompletionStage<List<String>> readOn(
      SharedSet<String> set, Page<String> page, List<String> names) {
    names.addAll(page.items());
    return page.more()
        ? set.page(names.getLast(), PAGE).thenCompose(next -> readOn(set, next, names))
        : CompletableFuture.completedFuture(names);
  }

  private SharedSet<String> set(int shard) {
    return state.set(key(shard), String.class);
  }

  private static String key(int shard) {
    return "troupe/kept/" + shard;
  }
}
