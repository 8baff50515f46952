package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * A list of conversations has every post and every mark that was confirmed before it was asked for,
 * and counts exactly the posts between them. A room's times never go back. Nothing excuses either.
 */
final class UnreadCheck {
  private record Member(String user, String room) {}

  private record Place(String room, long number) {}

  /** The highest number that had been noted by each time. */
  private static final class Highest {
    private final TreeMap<Long, Long> byTime = new TreeMap<>();

    void note(long time, long number) {
      if (number > at(time)) {
        byTime.put(time, number);
      }
    }

    long at(long time) {
      return byTime.floorEntry(time) instanceof Map.Entry<Long, Long> it ? it.getValue() : 0;
    }
  }

  private final Verdict verdict = new Verdict("Unread");
  private final History history;
  private final Map<String, Highest> posted = new HashMap<>();
  private final Map<Place, Long> posts = new HashMap<>();
  private final Map<Member, Highest> marked = new HashMap<>();
  private final Set<Fact.Marked> sent = new HashSet<>();

  /** Where each member's count begins while it has no mark. */
  private final Map<Member, Long> joins = new HashMap<>();

  /** For each room, by number. */
  private final Map<String, TreeMap<Long, Long>> times = new HashMap<>();

  UnreadCheck(History history) {
    this.history = history;
  }

  Verdict judge() {
    notePosts();
    for (Entry<Fact.Marking> entry : history.all(Fact.Marking.class)) {
      Fact.Marking mark = entry.fact();
      sent.add(new Fact.Marked(mark.user(), mark.room(), mark.number()));
      checkTime(mark.room(), mark.number(), mark.millis(), entry);
    }
    for (Entry<Fact.Marked> entry : history.all(Fact.Marked.class)) {
      verdict.count("marks");
      markedBy(new Member(entry.fact().user(), entry.fact().room()))
          .note(entry.time(), entry.fact().number());
    }
    history.all(Fact.Conversed.class).forEach(this::check);
    return verdict;
  }

  private void notePosts() {
    var rooms = new HashMap<Long, String>();
    for (Entry<Fact.Chat> entry : history.all(Fact.Chat.class)) {
      if (entry.fact() instanceof Fact.Posting(_, long post, String room)) {
        rooms.put(post, room);
      } else if (entry.fact() instanceof Fact.Delivered(_, String room, long number, long post)) {
        notePost(new Place(room, number), post, entry.time());
      } else if (entry.fact() instanceof Fact.Answered(_, long post, String answer, long number)
          && answer.equals("accepted")
          && rooms.get(post) instanceof String room) {
        notePost(new Place(room, number), post, entry.time());
      }
    }
  }

  private void notePost(Place place, long post, long time) {
    posts.putIfAbsent(place, post);
    postedIn(place.room()).note(time, place.number());
  }

  private void check(Entry<Fact.Conversed> entry) {
    Fact.Conversed shown = entry.fact();
    var member = new Member(shown.user(), shown.room());
    verdict.count("conversations");
    verdict.countIf(shown.read() != 0 && shown.unread() > 0, "with unread posts after a mark");
    verdict.demand(
        shown.read() >= markedBy(member).at(shown.askedAt()), "a confirmed mark was lost", entry);
    verdict.demand(
        shown.read() == 0
            || sent.contains(new Fact.Marked(shown.user(), shown.room(), shown.read())),
        "a mark was shown that nobody had made",
        entry);
    if (shown.last() == 0) {
      verdict.demand(shown.read() == 0 && shown.unread() == 0, "the last post was missing", entry);
      return;
    }
    verdict.demand(
        shown.last() >= postedIn(shown.room()).at(shown.askedAt()),
        "the last post was an old one",
        entry);
    verdict.demand(
        posts.getOrDefault(new Place(shown.room(), shown.last()), shown.post()) == shown.post(),
        "the last post was another than its readers got",
        entry);
    long counted = shown.last() - shown.unread();
    long from =
        shown.read() != 0
            ? shown.read()
            : Objects.requireNonNullElse(joins.putIfAbsent(member, counted), counted);
    verdict.demand(counted == from, "the unread count was wrong", entry);
    checkTime(shown.room(), shown.last(), shown.millis(), entry);
  }

  private void checkTime(String room, long number, long millis, Entry<?> entry) {
    TreeMap<Long, Long> known = times.computeIfAbsent(room, _ -> new TreeMap<>());
    var earlier = known.floorEntry(number);
    var later = known.ceilingEntry(number);
    verdict.demand(
        (earlier == null || earlier.getValue() <= millis)
            && (later == null || millis <= later.getValue()),
        "a post's time went back, or changed",
        entry);
    known.putIfAbsent(number, millis);
  }

  private Highest postedIn(String room) {
    return posted.computeIfAbsent(room, _ -> new Highest());
  }

  private Highest markedBy(Member member) {
    return marked.computeIfAbsent(member, _ -> new Highest());
  }
}
