package dev.troupe.state.write;

import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.QueryAnswer;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Observes what other versions of the application have stored of a value under other bytes.
 *
 * <p>Invariant: that is done before the remove or {@code set} is written, whose delta removes it.
 * Otherwise two versions that write at once would each remove the other's new value.
 *
 * @param steps runs a step of the protocol
 * @param observer answers only if the attempt may still write
 */
record OtherSpellings(
    String key,
    Attempt attempt,
    DotAllocator dotAllocator,
    Executor steps,
    BiConsumer<Bytes, Consumer<QueryAnswer>> observer) {
  /**
   * Passes on what is at each place, unless the attempt is finished.
   *
   * @param search null if there are none
   * @param seen what is at the write's own place. If no home said so, they stay as concurrent
   */
  void observe(
      @Nullable SpellingSearch search, Bytes place, QueryAnswer seen, Consumer<Sightings> then) {
    if (search == null) {
      then.accept(new Sightings(place, seen, attempt.noted, _ -> false, _ -> false));
      return;
    }
    boolean mayBeShared = search.mayBeShared(place);
    if (!seen.caughtUp()) {
      OmittedFields own = omittedBy(attempt.mutation);
      Predicate<Row> mayBeAnothers = row -> mayBeShared && !Omissions.of(row).equals(own);
      passOn(
          search,
          new Sightings(place, seen, attempt.noted, mayBeAnothers, search::mayBeShared),
          then);
      return;
    }
    Consumer<SpellingSearch.Result> observeAll =
        found -> {
          var all =
              new Sightings(place, seen, attempt.noted, found.isAnothers(), search::mayBeShared);
          observeEach(found.places().iterator(), all, () -> passOn(search, all, then));
        };
    List<Row> values =
        mayBeShared && attempt.mutation instanceof Mutation.Replace
            ? seen.slice().rows().stream().map(Row::asWritten).toList()
            : List.of();
    var _ =
        search
            .places(attempt.noted.toRespell(dotAllocator), values)
            .whenComplete(
                (found, failure) -> steps.execute(() -> onFound(found, failure, observeAll)));
  }

  /**
   * Where a {@code set} writes: under the last spelling that has rows, or else under its own. So a
   * value only ever moves to a later place, and a reader that goes through them in order finds it.
   * The key also keeps the fields that only the other version knows, even those that it left out.
   */
  static Bytes placeFor(Mutation.Replace replace, QueryAnswer seen, List<Row> noted) {
    if (replace.others() == null) {
      return replace.place();
    }
    Dots removed = Dots.decode(seen.removed()); // A replica that lags may still show those.
    seen.intents().forEach(intent -> removed.addAll(RemovalIntent.dots(intent)));
    return Stream.concat(seen.slice().rows().stream(), noted.stream())
        .filter(row -> !removed.contains(row.writer(), row.counter()))
        .map(row -> row.asWritten().place())
        .max(Comparator.naturalOrder())
        .filter(
            last ->
                !Places.isWithin(last, Omissions.leafOf(replace.place()))
                    || omitsMore(last, replace.place()))
        .orElse(replace.place());
  }

  private static boolean omitsMore(Bytes stored, Bytes own) {
    OmittedFields omitted = Omissions.at(own);
    return !omitted.and(Omissions.at(stored)).equals(omitted);
  }

  /** Whether a row has the same bytes as the write's element or key, but is of another type. */
  static boolean wouldRemoveAnotherValue(Mutation mutation, List<Row> observed) {
    OmittedFields own = omittedBy(mutation);
    return !own.isEmpty() && observed.stream().map(Omissions::of).anyMatch(own::clashWith);
  }

  private static OmittedFields omittedBy(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Remove remove -> remove.omitted();
      case Mutation.Replace replace -> Omissions.at(replace.place());
      default -> OmittedFields.NONE;
    };
  }

  private void onFound(
      SpellingSearch.@Nullable Result found,
      @Nullable Throwable failure,
      Consumer<SpellingSearch.Result> then) {
    if (failure != null && failure.getCause() instanceof WrongTypeException unregistered) {
      attempt.decline(WriteOutcome.Why.WRONG_TYPE, String.valueOf(unregistered.getMessage()));
    } else if (found == null) {
      decline();
    } else if (attempt.mayWrite()) {
      then.accept(found);
    }
  }

  private void observeEach(Iterator<Bytes> places, Sightings seen, Runnable then) {
    if (!places.hasNext()) {
      then.run();
      return;
    }
    Bytes place = places.next();
    observer.accept(
        place,
        answer -> {
          if (!answer.caughtUp() || !answer.hasSeenAll()) {
            decline();
            return;
          }
          seen.add(place, answer);
          if (answer.slice().hasMore()
              && !answer.slice().rows().isEmpty()
              && seen.at(place).slice().rows().isEmpty()) {
            // Each part of a large removal begins anew in the other spellings, so it would never
            // end.
            attempt.decline(
                WriteOutcome.Why.WRONG_TYPE,
                "'%s' holds a large entry whose key has the same bytes. Remove that one first"
                    .formatted(key));
          } else {
            observeEach(places, seen, then);
          }
        });
  }

  /** Goes on unless the write could mean several stored values. */
  private void passOn(SpellingSearch search, Sightings all, Consumer<Sightings> then) {
    Map<Bytes, QueryAnswer> observed = all.byPlace();
    var removed = new Dots();
    for (QueryAnswer answer : observed.values()) {
      removed.addAll(Dots.decode(answer.removed()));
      answer.intents().forEach(intent -> removed.addAll(RemovalIntent.dots(intent)));
    }
    if (!(attempt.mutation instanceof Mutation.Remove rest && rest.from().length() > 0)) {
      search.forgetWhatItMet();
    }
    observed.forEach(
        (place, answer) ->
            Stream.concat(
                    answer.slice().rows().stream(), all.notedWithin(place).reversed().stream())
                // The last noted row is the live one, which spares the others the costly look.
                .filter(row -> !search.hasMetOneLike(place, row))
                .filter(row -> !removed.contains(row.writer(), row.counter()))
                .filter(row -> !attempt.noted.removes(row))
                .forEach(row -> search.onMet(place, row)));
    if (search.hasMetSeveral()) {
      declineAsSeveral();
    } else {
      then.accept(all);
    }
  }

  private void declineAsSeveral() {
    attempt.decline(
        WriteOutcome.Why.UNKNOWN_PARTS,
        ("'%s' has several elements or keys that this version reads as one, as they differ in a field that it lacks."
                + " Write from a version that has it, or name it in @RemovedFields")
            .formatted(key));
  }

  private void decline() {
    attempt.decline(
        WriteOutcome.Why.UNAVAILABLE,
        "no home of '%s' could say what another version of the application has stored there"
            .formatted(key));
  }
}
