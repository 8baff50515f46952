package dev.troupe.names.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.names.keeping.Ledger;
import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The ledger as two shared sets for each shard. An element is a name followed by a stamp of fixed
 * width, so those of one name are neighbours.
 */
public record StateLedger(State state) implements Ledger {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int PAGE = 2048;
  private static final int STAMPS_PER_PAGE = 2;
  private static final int STAMP_LENGTH = 16;

  @Override
  public CompletionStage<?> addStarts(int shard, List<String> names, long stamp) {
    List<String> elements = names.stream().map(name -> element(name, stamp)).toList();
    return set(state, startsKey(shard)).addAll(elements).retrying(PATIENCE);
  }

  @Override
  public CompletionStage<?> removeStart(int shard, String name, long stamp) {
    return set(state, startsKey(shard)).remove(element(name, stamp)).retrying(PATIENCE);
  }

  /**
   * The three disks that acknowledge a write need not be the homes, where it will be looked for.
   */
  @Override
  public CompletionStage<?> addStop(int shard, String name, long stamp) {
    SharedSet<String> stops = set(state, stopsKey(shard));
    return stops
        .add(element(name, stamp))
        .retrying(PATIENCE)
        .thenCompose(_ -> fromMajority(stopsKey(shard), name, stamp))
        .thenAccept(
            stamps ->
                stamps.stream()
                    .filter(older -> older < stamp)
                    .forEach(older -> stops.remove(element(name, older))));
  }

  /** One home is enough to find a start, but not to say that there is none. */
  @Override
  public CompletionStage<List<Long>> starts(int shard, String name) {
    return stamps(set(state, startsKey(shard)), name, 0, new ArrayList<>())
        .thenCompose(
            found ->
                found.isEmpty() ? fromMajority(startsKey(shard), name, 0) : completedFuture(found));
  }

  @Override
  public CompletionStage<Long> lastStop(int shard, String name) {
    return fromMajority(stopsKey(shard), name, 0)
        .thenApply(stamps -> stamps.stream().reduce(0L, Math::max));
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    SharedSet<String> set = set(state, startsKey(shard));
    return set.page(PAGE).thenCompose(page -> readOn(set, page, new ArrayList<>()));
  }

  /** All that a majority of the homes have, counting only homes that have {@code required}. */
  private CompletableFuture<List<Long>> fromMajority(String key, String name, long required) {
    List<String> homes = state.homes(key);
    var verdict = new CompletableFuture<List<Long>>();
    List<List<Long>> answers = new CopyOnWriteArrayList<>();
    List<CompletableFuture<?>> votes = new ArrayList<>();
    for (String home : homes) {
      votes.add(
          stamps(set(state.replica(home), key), name, 0, new ArrayList<>())
              .thenAccept(
                  stamps -> {
                    if (required == 0 || stamps.contains(required)) {
                      answers.add(stamps);
                    }
                    if (answers.size() > homes.size() / 2) {
                      verdict.complete(answers.stream().flatMap(List::stream).distinct().toList());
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

  private static CompletableFuture<List<Long>> stamps(
      SharedSet<String> set, String name, long after, List<Long> found) {
    return set.page(element(name, after), STAMPS_PER_PAGE)
        .thenCompose(
            page -> {
              for (String element : page.items()) {
                if (!nameIn(element).equals(name)) {
                  return completedFuture(found);
                }
                found.add(HexFormat.fromHexDigitsToLong(element, name.length(), element.length()));
              }
              return page.more()
                  ? stamps(set, name, found.getLast(), found)
                  : completedFuture(found);
            });
  }

  private static CompletionStage<List<String>> readOn(
      SharedSet<String> set, Page<String> page, List<String> names) {
    page.items().forEach(element -> names.add(nameIn(element)));
    return page.more()
        ? set.page(page.items().getLast(), PAGE).thenCompose(next -> readOn(set, next, names))
        : completedFuture(names);
  }

  private static String element(String name, long stamp) {
    return name + HexFormat.of().toHexDigits(stamp);
  }

  private static String nameIn(String element) {
    return element.substring(0, element.length() - STAMP_LENGTH);
  }

  private static SharedSet<String> set(State state, String key) {
    return state.set(key, String.class);
  }

  private static String startsKey(int shard) {
    return "troupe/kept/" + shard;
  }

  private static String stopsKey(int shard) {
    return "troupe/stopped/" + shard;
  }
}
