package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.message.Answer;
import dev.troupe.state.read.Scan;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Observes what other versions of the application have stored of a register under other bytes.
 *
 * <p>Invariant: that is done before the {@code set} is written, whose delta removes it. Otherwise
 * two versions that write at once would each remove the other's new value.
 *
 * @param steps runs a step of the protocol
 * @param observer answers only if the attempt may still write
 */
record OtherSpellings(
    String key, Attempt attempt, Executor steps, BiConsumer<Scan, Consumer<Answer>> observer) {
  /**
   * Passes on what is at each place, unless the attempt is finished.
   *
   * @param search null if there are none, or if no home answers, so that they stay as concurrent
   */
  void observe(@Nullable SpellingSearch search, Consumer<Map<Bytes, Answer>> then) {
    if (search == null) {
      then.accept(Map.of());
    } else {
      var _ = search.places().whenComplete((found, _) -> steps.execute(() -> onFound(found, then)));
    }
  }

  private void onFound(@Nullable List<Bytes> places, Consumer<Map<Bytes, Answer>> then) {
    if (places == null) {
      decline();
    } else if (attempt.mayWrite()) {
      observeEach(places.iterator(), new TreeMap<>(), then);
    }
  }

  private void observeEach(
      Iterator<Bytes> places, Map<Bytes, Answer> seen, Consumer<Map<Bytes, Answer>> then) {
    if (!places.hasNext()) {
      then.accept(seen);
      return;
    }
    Bytes place = places.next();
    observer.accept(
        Scan.all(key, place),
        answer -> {
          if (answer.caughtUp()) {
            seen.put(place, answer);
            observeEach(places, seen, then);
          } else {
            decline();
          }
        });
  }

  private void decline() {
    attempt.decline(
        WriteOutcome.Why.UNAVAILABLE,
        "no home of '%s' could say what another version of the application has stored there"
            .formatted(key));
  }
}
