package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The search for the places at which other versions of the application have stored one element or
 * entry, under other bytes. It may take longer than a write has, so retries share it. Only the
 * protocol's thread uses it, once the write has its turn.
 */
public final class SpellingSearch {
  /** Does the work, and runs the application's constructors on another thread. */
  public interface Finder {
    /** It also looks among some noted places. */
    CompletableFuture<List<Bytes>> find(List<Bytes> noted);
  }

  private final Finder finder;
  private @Nullable CompletableFuture<List<Bytes>> places;

  /** It does not begin yet. */
  public SpellingSearch(Finder finder) {
    this.finder = finder;
  }

  /** What it finds. A search that has failed is begun again. */
  CompletableFuture<List<Bytes>> places(List<Bytes> noted) {
    if (places == null || places.isCompletedExceptionally()) {
      places = finder.find(noted);
    }
    return places;
  }
}
