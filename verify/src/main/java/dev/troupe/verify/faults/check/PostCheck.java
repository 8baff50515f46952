package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * No accepted post is lost, replaced or repeated. Answers, deliveries and pages of history must all
 * agree on one post for each number of a room, and nothing excuses a gap.
 */
final class PostCheck {
  private static final Set<String> LOSSES =
      Set.of("gap new_epoch", "gap evicted", "gap invalid_position");

  private record Place(String room, long number) {}

  private record Sighting(Place place, long post, Entry<?> evidence) {}

  private record Feed(long connection, String room) {}

  private final Verdict verdict = new Verdict("P4 posts");
  private final Map<Long, String> rooms = new HashMap<>();
  private final Map<Place, Sighting> byPlace = new HashMap<>();
  private final Map<Long, Sighting> byPost = new HashMap<>();
  private final Map<Feed, Long> lastDelivered = new HashMap<>();

  /** For each room and time, the post with the highest number that had been seen by then. */
  private final Map<String, TreeMap<Long, Sighting>> newest = new HashMap<>();

  Verdict judge(History history) {
    for (Entry<Fact.Chat> entry : history.all(Fact.Chat.class)) {
      switch (entry.fact()) {
        case Fact.Posting(_, long post, String room) -> rooms.put(post, room);
        case Fact.Answered(_, long post, String answer, long number) -> {
          if (answer.equals("accepted") && rooms.get(post) instanceof String room) {
            see(new Sighting(new Place(room, number), post, entry));
          }
        }
        case Fact.Delivered(long connection, String room, long number, long post) -> {
          see(new Sighting(new Place(room, number), post, entry));
          Long last = lastDelivered.put(new Feed(connection, room), number);
          verdict.demand(
              last == null || number == last + 1, "a client's next post was not the next", entry);
        }
        case Fact.NotLive(_, _, String why) ->
            verdict.demand(!LOSSES.contains(why), "a client was told that posts are lost", entry);
        case Fact.Recalled page -> check(page, entry);
        case Fact.SignedIn _, Fact.Live _ -> {}
      }
    }
    verdict.count("posts", byPost.size());
    return verdict;
  }

  private void check(Fact.Recalled page, Entry<?> entry) {
    verdict.count("pages of history");
    long number = page.first();
    for (String post : page.posts().split(",", -1)) {
      verdict.count("posts read back");
      see(new Sighting(new Place(page.room(), number++), Long.parseLong(post), entry));
    }
    var known = newestOf(page.room()).floorEntry(page.askedAt());
    if (page.before() != 0) {
      verdict.demand(number == page.before(), "a page did not reach the one after it", entry);
    } else if (known != null) {
      verdict.demand(
          number > known.getValue().place().number(),
          "the newest page lacked a post",
          known.getValue().evidence(),
          entry);
    }
  }

  private void see(Sighting one) {
    Sighting there = Objects.requireNonNullElse(byPlace.putIfAbsent(one.place(), one), one);
    verdict.demand(
        there.post() == one.post(), "a post was replaced", there.evidence(), one.evidence());
    Sighting same = Objects.requireNonNullElse(byPost.putIfAbsent(one.post(), one), one);
    verdict.demand(
        same.place().equals(one.place()), "a post was repeated", same.evidence(), one.evidence());
    TreeMap<Long, Sighting> highest = newestOf(one.place().room());
    if (highest.isEmpty()
        || highest.lastEntry().getValue().place().number() < one.place().number()) {
      highest.put(one.evidence().time(), one);
    }
  }

  private TreeMap<Long, Sighting> newestOf(String room) {
    return newest.computeIfAbsent(room, _ -> new TreeMap<>());
  }
}
