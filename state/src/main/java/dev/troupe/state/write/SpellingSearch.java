package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Lens;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The search for the places at which other versions of the application have stored one element or
 * entry, under other bytes. It may take longer than a write has, so retries share it. Only the
 * protocol's thread uses it, once the write has its turn.
 */
public final class SpellingSearch {
  /** Does the work, and runs the application's constructors on another thread. */
  public interface Finder {
    /** With {@code foresees}, it adds the places that an earlier version would write. */
    CompletableFuture<List<Bytes>> find(boolean foresees);
  }

  private final Finder finder;
  private final Supplier<Lens> lens;
  private @Nullable CompletableFuture<List<Bytes>> places;

  /** It does not begin yet. */
  public SpellingSearch(Finder finder, Supplier<Lens> lens) {
    this.finder = finder;
    this.lens = lens;
  }

  /** What an entity's fences need to cover the places that no search can find yet. */
  static Lens lensOf(@Nullable SpellingSearch search) {
    return search == null ? Lens.NONE : search.lens.get();
  }

  /** What a new search finds stored. */
  CompletableFuture<List<Bytes>> again() {
    return finder.find(false);
  }

  /** What it finds. A search that has failed is begun again. */
  CompletableFuture<List<Bytes>> places(boolean foresees) {
    if (places == null || places.isCompletedExceptionally()) {
      places = finder.find(foresees);
    }
    return places;
  }
}
