package dev.troupe.tidewire.membership;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a task for each of many items, a bounded number at a time. */
public final class Fanout<T> {
  private static final int READS_AT_ONCE = 512;

  private final Iterator<T> rest;
  private final Function<? super T, ? extends CompletableFuture<?>> task;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private @Nullable Throwable failure;
  private int lanes;

  private Fanout(
      List<T> items, int lanes, Function<? super T, ? extends CompletableFuture<?>> task) {
    rest = items.iterator();
    this.lanes = lanes;
    this.task = task;
  }

  /**
   * Completes once all tasks have. After a failure it begins no more, and fails when those under
   * way have ended.
   */
  public static <T> CompletableFuture<Void> forEach(
      List<T> items, int atOnce, Function<? super T, ? extends CompletableFuture<?>> task) {
    int lanes = Math.clamp(items.size(), 1, atOnce);
    var fanout = new Fanout<T>(items, lanes, task);
    for (int i = 0; i < lanes; i++) {
      fanout.goOn();
    }
    return fanout.result;
  }

  /** Reads something for each of many names. It fails if any read does. */
  public static <V> CompletableFuture<Map<String, V>> readEach(
      Collection<String> names, Function<String, CompletableFuture<V>> read) {
    var found = new ConcurrentHashMap<String, V>();
    return forEach(
            List.copyOf(names),
            READS_AT_ONCE,
            name -> read.apply(name).thenAccept(value -> found.put(name, value)))
        .thenApply(_ -> found);
  }

  /** It loops over tasks that end at once, so that they do not deepen the stack. */
  private void goOn() {
    for (T item = next(); item != null; item = next()) {
      CompletableFuture<Boolean> ended =
          CompletableFuture.completedFuture(item)
              .thenCompose(it -> task.apply(it).thenApply(_ -> true))
              .handle((_, why) -> onEnd(why));
      if (!ended.isDone()) {
        var _ = ended.thenRun(this::goOn);
        return;
      }
    }
    if (endLane()) {
      var _ = failure == null ? result.complete(null) : result.completeExceptionally(failure);
    }
  }

  private synchronized @Nullable T next() {
    return failure == null && rest.hasNext() ? rest.next() : null;
  }

  private synchronized boolean onEnd(@Nullable Throwable why) {
    failure = failure == null ? why : failure;
    return true;
  }

  private synchronized boolean endLane() {
    return --lanes == 0;
  }
}
