package dev.troupe.topics.relay;

import dev.troupe.process.schedule.Dated;
import dev.troupe.process.schedule.WorkDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings news to those of a table's items that it concerns, in its order. One pass runs at a time,
 * and the next takes all that has come meanwhile. So a cut from a hundred nodes takes a few passes,
 * and not a hundred. Thread-safe.
 *
 * @param <K> tells which items a piece of news concerns
 */
final class TablePasses<K, T> {
  private static final int TOLD_IN_A_SLICE = 256;

  private final Executor workers;
  private final Supplier<@Nullable T[]> table;
  private final Function<T, @Nullable K> keyOf;
  private Map<K, List<Consumer<T>>> waiting = new HashMap<>();
  private int waitingSince = WorkDate.NONE;
  private boolean isPassing;

  TablePasses(Executor workers, Supplier<@Nullable T[]> table, Function<T, @Nullable K> keyOf) {
    this.workers = workers;
    this.table = table;
    this.keyOf = keyOf;
  }

  /** For news that is owed since that {@link WorkDate}. */
  void tell(K key, int date, Consumer<T> news) {
    synchronized (this) {
      waiting.computeIfAbsent(key, _ -> new ArrayList<>(2)).add(news);
      waitingSince = WorkDate.older(waitingSince, date);
      if (isPassing) {
        return;
      }
      isPassing = true;
    }
    workers.execute(Dated.of(date, this::beginPass));
  }

  private void beginPass() {
    Map<K, List<Consumer<T>>> news;
    int date;
    synchronized (this) {
      news = waiting;
      date = waitingSince;
      isPassing = !news.isEmpty();
      if (!isPassing) {
        return;
      }
      waiting = new HashMap<>();
      waitingSince = WorkDate.NONE;
    }
    slice(news, date, 0);
  }

  /** Each slice waits behind the turns that the last has caused. */
  private void slice(Map<K, List<Consumer<T>>> news, int date, int from) {
    @Nullable T[] all = table.get();
    int slot = from;
    for (int told = 0; told < TOLD_IN_A_SLICE && slot < all.length; slot++) {
      T item = all[slot];
      if (item != null && news.get(keyOf.apply(item)) instanceof List<Consumer<T>> its) {
        its.forEach(it -> it.accept(item));
        told++;
      }
    }
    int next = slot;
    workers.execute(
        Dated.of(date, next < all.length ? () -> slice(news, date, next) : this::beginPass));
  }
}
