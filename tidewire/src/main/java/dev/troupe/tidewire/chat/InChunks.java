package dev.troupe.tidewire.chat;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads something for each of many names, with a bounded number of reads open. */
final class InChunks {
  private static final int AT_ONCE = 512;

  private InChunks() {}

  /** It fails if any read does. */
  static <T> CompletableFuture<Map<String, T>> each(
      Collection<String> names, Function<String, CompletableFuture<T>> read) {
    List<String> all = List.copyOf(names);
    CompletableFuture<Map<String, T>> result = CompletableFuture.completedFuture(new HashMap<>());
    for (int from = 0; from < all.size(); from += AT_ONCE) {
      List<String> chunk = all.subList(from, Math.min(all.size(), from + AT_ONCE));
      result = result.thenCompose(found -> add(chunk, read, found));
    }
    return result;
  }

  private static <T> CompletableFuture<Map<String, T>> add(
      List<String> names, Function<String, CompletableFuture<T>> read, Map<String, T> found) {
    List<CompletableFuture<T>> asked = names.stream().map(read).toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              for (int index = 0; index < names.size(); index++) {
                found.put(names.get(index), asked.get(index).resultNow());
              }
              return found;
            });
  }
}
