package dev.troupe.names.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toMap;

import dev.troupe.cluster.view.Shards;
import dev.troupe.names.keeping.EntityLedger;
import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.author.ObservedSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * The ledger as two shared sets for each shard. An element is a name followed by a stamp of fixed
 * width, so those of one name are neighbours.
 *
 * <p>A shard's keys are chosen so that they fall into that very shard. Whoever stops a name has
 * most of its group in reach, so the homes of that stop cannot be replaced from across a cut.
 */
public final class StateLedger implements EntityLedger {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int PAGE = 2048;
  private static final int STAMPS_PER_PAGE = 2;
  private static final int STAMP_LENGTH = 16;

  private final State state;
  private final IntSupplier shards;
  private final Map<Integer, String> startsKeys = new ConcurrentHashMap<>();
  private final Map<Integer, String> stopsKeys = new ConcurrentHashMap<>();
  private final Map<Integer, SharedRead<Map<String, Long>>> allStops = new ConcurrentHashMap<>();

  /** {@code shards} tells how many the cluster has, and is not asked before that is known. */
  public StateLedger(State state, IntSupplier shards) {
    this.state = state;
    this.shards = shards;
  }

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
        .thenCompose(
            _ -> fromHomes(stopsKey(shard), name, found -> found.contains(stamp), _ -> false))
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
                found.isEmpty()
                    ? fromHomes(startsKey(shard), name, _ -> true, _ -> false)
                    : completedFuture(found));
  }

  @Override
  public CompletionStage<Boolean> stillHasStart(int shard, String name, long stamp) {
    return ((ObservedSet) set(state, startsKey(shard))).stillContains(element(name, stamp));
  }

  @Override
  public CompletionStage<Long> lastStop(int shard, String name, Set<String> away) {
    return fromHomes(stopsKey(shard), name, _ -> true, home -> !away.contains(home))
        .thenApply(stamps -> stamps.stream().reduce(0L, Math::max));
  }

  @Override
  public CompletionStage<Long> lastStopAmongTheRest(int shard, String name, Set<String> away) {
    List<String> homes = state.homes(stopsKey(shard));
    if (homes.stream().filter(home -> !away.contains(home)).count() > homes.size() / 2) {
      return lastStop(shard, name, away);
    }
    return allStops
        .computeIfAbsent(shard, _ -> new SharedRead<>(() -> readAllStops(shard)))
        .next()
        .thenApply(stops -> stops.getOrDefault(name, 0L));
  }

  /** Only an agreed read asks the stand-ins, and that is of a whole set. */
  private CompletableFuture<Map<String, Long>> readAllStops(int shard) {
    return set(state, stopsKey(shard))
        .readAgreed()
        .thenApply(
            all ->
                all.value().stream()
                    .collect(toMap(StateLedger::nameIn, StateLedger::stampIn, Math::max)));
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    SharedSet<String> set = set(state, startsKey(shard));
    return set.page(PAGE).thenCompose(page -> readOn(set, page, new ArrayList<>()));
  }

  /**
   * The stamps that the homes have, if most give an answer that is {@code acceptable}. Beyond that
   * it waits only for those that are {@code needed}, until they answer or fail.
   */
  private CompletableFuture<List<Long>> fromHomes(
      String key, String name, Predicate<List<Long>> acceptable, Predicate<String> needed) {
    List<String> homes = state.homes(key);
    var verdict = new CompletableFuture<List<Long>>();
    List<List<Long>> answers = new CopyOnWriteArrayList<>();
    var awaited = new AtomicInteger(homes.size());
    var stillNeeded = new AtomicInteger((int) homes.stream().filter(needed).count());
    for (String home : homes) {
      stamps(set(state.replica(home), key), name, 0, new ArrayList<>())
          .whenComplete(
              (stamps, _) -> {
                if (stamps != null && acceptable.test(stamps)) {
                  answers.add(stamps);
                }
                if (needed.test(home)) {
                  stillNeeded.decrementAndGet();
                }
                boolean last = awaited.decrementAndGet() == 0;
                if (stillNeeded.get() == 0 && answers.size() > homes.size() / 2) {
                  verdict.complete(answers.stream().flatMap(List::stream).distinct().toList());
                } else if (last) {
                  verdict.completeExceptionally(new IllegalStateException("Too few of " + homes));
                }
              });
    }
    return homes.isEmpty()
        ? failedFuture(new IllegalStateException(key + " has no homes"))
        : verdict;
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
                found.add(stampIn(element));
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

  private static long stampIn(String element) {
    return HexFormat.fromHexDigitsToLong(
        element, element.length() - STAMP_LENGTH, element.length());
  }

  private static SharedSet<String> set(State state, String key) {
    return state.set(key, String.class);
  }

  private String startsKey(int shard) {
    return startsKeys.computeIfAbsent(shard, _ -> keyIn(shard, State.RESERVED_PREFIX + "kept/"));
  }

  private String stopsKey(int shard) {
    return stopsKeys.computeIfAbsent(shard, _ -> keyIn(shard, State.RESERVED_PREFIX + "stopped/"));
  }

  private String keyIn(int shard, String prefix) {
    int count = shards.getAsInt();
    for (int number = 0; ; number++) {
      String key = prefix + number;
      if (Shards.of(key, count) == shard) {
        return key;
      }
    }
  }
}
