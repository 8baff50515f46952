package dev.troupe.state.write;

import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Row;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The search for the places at which other versions of the application have stored one element or
 * entry, under other bytes. It may take longer than a write has, so retries share it. Only the
 * protocol's thread uses it, once the write has its turn.
 */
public final class SpellingSearch {
  /** Does the work, and runs the application's constructors on another thread. */
  public interface Finder {
    /** It also looks among some noted or observed rows, and the scopes of noted fences. */
    CompletableFuture<Result> find(List<Row> rows, List<Bytes> scopes);
  }

  /**
   * The other places of a value.
   *
   * @param isAnothers whether a row at one of them, or at the value's own, is of another value. It
   *     runs none of the application's code
   */
  public record Result(List<Bytes> places, Predicate<Row> isAnothers) {}

  private record Met(Bytes place, OmittedFields omitted) {}

  private final Set<Met> met = new HashSet<>();
  private final Finder finder;
  private final BiFunction<Bytes, OmittedFields, List<Bytes>> identity;
  private final Predicate<Bytes> mayBeShared;
  private @Nullable CompletableFuture<Result> places;

  /**
   * It does not begin yet.
   *
   * @param identity is equal for the places that the write may take for one
   */
  public SpellingSearch(
      Finder finder,
      BiFunction<Bytes, OmittedFields, List<Bytes>> identity,
      Predicate<Bytes> mayBeShared) {
    this.finder = finder;
    this.identity = identity;
    this.mayBeShared = mayBeShared;
  }

  /** Whether a place can hold rows of two values, to judge by its bytes alone. */
  boolean mayBeShared(Bytes place) {
    return mayBeShared.test(place);
  }

  /** The write has found a live row within one of its places. */
  void onMet(Bytes place, Row row) {
    met.add(new Met(place, Omissions.of(row)));
  }

  /** The write begins anew. */
  void forgetWhatItMet() {
    met.clear();
  }

  boolean hasMetOneLike(Bytes place, Row row) {
    return met.contains(new Met(place, Omissions.of(row)));
  }

  /**
   * Whether those rows may be of different elements or entries to another version. The rows of a
   * large removal's earlier parts count too.
   */
  boolean hasMetSeveral() {
    return met.size() > 1
        && met.stream().map(it -> identity.apply(it.place, it.omitted)).distinct().count() > 1;
  }

  /**
   * What it finds. A search that has failed is begun again.
   *
   * @param seen rows of which it must tell whose they are, even if they are removed meanwhile
   */
  CompletableFuture<Result> places(List<Note> noted, List<Row> seen) {
    if (places == null || places.isCompletedExceptionally()) {
      places =
          finder.find(
              Stream.concat(noted.stream().flatMap(note -> note.rows().stream()), seen.stream())
                  .toList(),
              noted.stream().flatMap(note -> note.fenced().stream()).toList());
    }
    return places;
  }
}
