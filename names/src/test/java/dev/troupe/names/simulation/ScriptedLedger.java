package dev.troupe.names.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.troupe.names.keeping.EntityLedger;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;

/** A ledger for one shard, which misbehaves as a story tells it to. */
final class ScriptedLedger implements EntityLedger {
  private record Row(String name, long stamp) {}

  boolean delaysStarts;
  boolean acknowledgesStarts = true;
  boolean removesStarts = true;
  boolean showsRemovals = true;
  boolean showsStops = true;
  boolean answersReads = true;

  private final Set<Row> starts = new LinkedHashSet<>();
  private final Set<Row> everStarted = new LinkedHashSet<>();
  private final Set<Row> stops = new LinkedHashSet<>();
  private final List<Row> delayed = new ArrayList<>();

  void deliverDelayed() {
    starts.addAll(delayed);
  }

  @Override
  public CompletionStage<?> addStarts(int shard, List<String> names, long stamp) {
    names.forEach(name -> (delaysStarts ? delayed : starts).add(new Row(name, stamp)));
    names.forEach(name -> everStarted.add(new Row(name, stamp)));
    return outcome(acknowledgesStarts && !delaysStarts, true);
  }

  @Override
  public CompletionStage<?> removeStart(int shard, String name, long stamp) {
    return outcome(removesStarts, removesStarts && starts.remove(new Row(name, stamp)));
  }

  @Override
  public CompletionStage<?> addStop(int shard, String name, long stamp) {
    return completedFuture(stops.add(new Row(name, stamp)));
  }

  @Override
  public CompletionStage<List<Long>> starts(int shard, String name) {
    return outcome(answersReads, stamps(shownStarts(), name));
  }

  @Override
  public CompletionStage<Boolean> stillHasStart(int shard, String name, long stamp) {
    return outcome(answersReads, starts.contains(new Row(name, stamp)));
  }

  @Override
  public CompletionStage<Long> lastStop(int shard, String name, Set<String> away) {
    return outcome(
        answersReads, showsStops ? stamps(stops, name).stream().reduce(0L, Math::max) : 0);
  }

  @Override
  public CompletionStage<List<String>> list(int shard) {
    return outcome(answersReads, shownStarts().stream().map(Row::name).toList());
  }

  private Set<Row> shownStarts() {
    return showsRemovals ? starts : everStarted;
  }

  private static List<Long> stamps(Set<Row> rows, String name) {
    return rows.stream().filter(row -> row.name().equals(name)).map(Row::stamp).toList();
  }

  private static <T> CompletionStage<T> outcome(boolean succeeds, T value) {
    return succeeds ? completedFuture(value) : failedFuture(new IllegalStateException());
  }
}
