package dev.troupe.node.inspect;

import dev.troupe.log.runtime.StoredKind;
import dev.troupe.log.runtime.StoredKind.Place;
import dev.troupe.topics.Position;
import dev.troupe.topics.runtime.Reexport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One step of exporting again.
 *
 * @param failed the topics that were given up, each with the cause
 * @param next where the next step begins, or null if all is done: a {@link Place}, and in front of
 *     that an offset and a slash if its topic is unfinished
 */
public record Reexported(long messages, Map<String, String> failed, @Nullable String next) {
  private static final Duration STEP = Duration.ofSeconds(20);

  /** For one topic, after a position unless it goes on {@code from} a step. */
  public static Reexported ofOne(
      Reexport export,
      StoredKind kind,
      String id,
      @Nullable Position after,
      @Nullable String from) {
    long offset = from != null ? offsetIn(from) : after != null ? export.offsetOf(id, after) : 0;
    return of(export.run(List.of(id), offset, STEP), kind, null);
  }

  /** For all topics of the kind. */
  public static Reexported ofAll(Reexport export, StoredKind kind, @Nullable String from) {
    if (from != null && from.matches("(?s)[0-9]+/.*")) {
      Place place = Place.parse(from.split("/", 2)[1]);
      return of(export.run(List.of(place.id()), offsetIn(from), STEP), kind, place);
    }
    StoredKind.Page page =
        kind.page(from == null ? Place.START : Place.parse(from), Reexport.TOPICS_AT_ONCE);
    return of(export.run(page.ids(), 0, STEP), kind, page.next());
  }

  private static Reexported of(
      Reexport.Outcome outcome, StoredKind kind, @Nullable Place ifFinished) {
    String next =
        outcome.unfinished() instanceof String id
            ? outcome.after() + "/" + kind.placeOf(id)
            : ifFinished == null ? null : ifFinished.toString();
    return new Reexported(outcome.messages(), outcome.failed(), next);
  }

  private static long offsetIn(String from) {
    return Long.parseLong(from.split("/", 2)[0]);
  }
}
