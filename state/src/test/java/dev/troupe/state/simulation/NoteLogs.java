package dev.troupe.state.simulation;

import dev.troupe.process.Bytes;
import dev.troupe.state.author.Author;
import dev.troupe.state.author.NoteLog;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Stands in for the logs, as the tests' authors do for names: each holder has a majority. */
final class NoteLogs {
  /** By the entity's name, unless they are empty. */
  final Map<String, Bytes> saved = new HashMap<>();

  int calls;

  /** Saves still take effect, but are not confirmed. */
  boolean isFailing;

  /** Saves are confirmed only once this is complete. */
  CompletableFuture<Boolean> confirmation = CompletableFuture.completedFuture(true);

  private final Map<String, NoteLog> holders = new HashMap<>();

  NoteLog of(Author author) {
    String name = author.name();
    return new NoteLog() {
      @Override
      public CompletableFuture<Bytes> load() {
        holders.put(name, this);
        return answer();
      }

      @Override
      public CompletableFuture<?> save(Bytes notes) {
        if (holders.get(name) == this) {
          saved.compute(name, (_, _) -> notes.length() == 0 ? null : notes);
        }
        return confirmation.isDone() ? answer() : confirmation.thenCompose(_ -> answer());
      }

      private CompletableFuture<Bytes> answer() {
        calls++;
        return isFailing || holders.get(name) != this
            ? CompletableFuture.failedFuture(new IllegalStateException("the log has failed"))
            : CompletableFuture.completedFuture(saved.getOrDefault(name, Bytes.EMPTY));
      }
    };
  }
}
