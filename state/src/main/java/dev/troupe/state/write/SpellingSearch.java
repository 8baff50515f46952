package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The search for the places at which other versions of the application have stored one element or
 * entry, under other bytes. It may take longer than a write has, so retries share it. Thread-safe.
 */
public final class SpellingSearch {
  private final Supplier<CompletableFuture<List<Bytes>>> begin;
  private CompletableFuture<List<Bytes>> places;

  /** Begins to search. */
  public SpellingSearch(Supplier<CompletableFuture<List<Bytes>>> begin) {
    this.begin = begin;
    places = begin.get();
  }

  /** What it finds. A search that has failed is begun again. */
  public synchronized CompletableFuture<List<Bytes>> places() {
    if (places.isCompletedExceptionally()) {
      places = begin.get();
    }
    return places;
  }
}
