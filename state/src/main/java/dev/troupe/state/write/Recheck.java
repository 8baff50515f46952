package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Fence;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Row;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The fence of an acknowledged write, and the search for the other spellings of its scope.
 *
 * @param fenced those that are known to have that fence
 */
record Recheck(Fence fence, SpellingSearch search, Set<Bytes> fenced) {
  /** Fences what a new search finds. A later step tells {@code done} whether to try again. */
  void run(Writer writer, Mint mint, Executor steps, Consumer<Boolean> done) {
    var _ =
        search
            .again()
            .whenComplete(
                (found, failure) -> {
                  // Any other failure would only come again, as when the key now has another type.
                  boolean isUnavailable =
                      (failure instanceof CompletionException ? failure.getCause() : failure)
                          instanceof StateUnavailableException;
                  steps.execute(
                      found == null
                          ? () -> done.accept(isUnavailable)
                          : () -> fence(found, writer, mint, steps, done));
                });
  }

  private void fence(
      List<Bytes> found, Writer writer, Mint mint, Executor steps, Consumer<Boolean> done) {
    List<Bytes> news = found.stream().filter(place -> !fenced.contains(place)).toList();
    if (news.isEmpty()) {
      done.accept(false);
      return;
    }
    List<Row> rows = news.stream().map(place -> fence.over(place).toRow(mint)).toList();
    writer.writeUnhurried(
        new Delta(fence.shard(), rows, Bytes.EMPTY),
        false,
        (outcome, _) -> {
          boolean isStored = outcome instanceof WriteOutcome.Acknowledged;
          fenced.addAll(isStored ? news : List.of());
          steps.execute(() -> done.accept(!isStored));
        });
  }
}
