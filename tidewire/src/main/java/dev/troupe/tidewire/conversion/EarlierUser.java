package dev.troupe.tidewire.conversion;

import static java.util.Comparator.comparingLong;

import dev.troupe.process.TypeName;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that an earlier format has stored of one user.
 *
 * @param joins by room, the room's position at the join. Of several, the first counts
 * @param spans the stays that have ended
 * @param notes they overrule the rest
 */
record EarlierUser(Map<String, Set<Position>> joins, Set<Span> spans, Notes notes) {
  /** Format 8 kept spans of so many rooms, and then dropped those of others without a trace. */
  private static final int MOST_ROOMS_WITH_SPANS = 600;

  /**
   * An ended stay, as formats 7 and 8 stored it.
   *
   * @param isRemoval also true of one that stands for its room's earlier stays
   * @param mayBeLonger whether the room's head at the end is not known
   */
  @TypeName("tidewire.Span")
  record Span(
      String room,
      Position from,
      Position until,
      long leftAtMillis,
      boolean isRemoval,
      boolean mayBeLonger) {
    private Span in(String other) {
      return new Span(other, from, until, leftAtMillis, isRemoval, mayBeLonger);
    }

    /** For two of one start, which each try of a leave has left. */
    private Span merge(Span other) {
      return new Span(
          room,
          from,
          other.until.offset() > until.offset() ? other.until : until,
          Math.max(leftAtMillis, other.leftAtMillis),
          isRemoval || other.isRemoval,
          mayBeLonger || other.mayBeLonger);
    }
  }

  /** The saved state of a user's entity, in formats 7 and 8. */
  @TypeName("tidewire.Notes")
  record Notes(Map<String, Note> byRoom) {
    static final Notes NONE = new Notes(Map.of());
  }

  /**
   * A change that some home of the user's keys may lack.
   *
   * @param start null for a leave
   * @param ended the stay that an unwritten leave ends. It names no room
   */
  @TypeName("tidewire.Note")
  record Note(@Nullable Position start, boolean isUnwritten, long view, @Nullable Span ended) {}

  /** A stay's effects, and the time by which it is put in order with those of other rooms. */
  private record Dated(long millis, List<Effect> effects) {}

  Stays toStays(Origin origin) {
    Map<String, Position> open = open();
    Map<String, List<Span>> ended = endedByRoom(open);
    var dated = new ArrayList<Dated>();
    ended.forEach((room, all) -> dated.addAll(dated(all, open.get(room), origin)));
    dated.sort(comparingLong(Dated::millis));
    var effects = new ArrayList<Effect>();
    dated.forEach(stay -> effects.addAll(stay.effects()));
    // With these marks a user whose last leave is only noted has a record, which its keys cannot
    // replace.
    notes.byRoom().keySet().stream()
        .filter(room -> !open.containsKey(room) && !ended.containsKey(room))
        .sorted()
        .forEach(room -> effects.add(new Effect.Out(room, null, false)));
    open.forEach((room, from) -> effects.add(new Effect.In(room, from)));
    Stays stays = Stays.NONE.after(effects);
    boolean hasLost = origin != Origin.ONLY_8 || ended.size() >= MOST_ROOMS_WITH_SPANS;
    return hasLost && !effects.isEmpty() ? stays.havingForgotten() : stays;
  }

  private Map<String, Position> open() {
    var open = new TreeMap<String, Position>();
    joins.forEach((room, all) -> open.compute(room, (_, _) -> firstOf(all)));
    notes.byRoom().forEach((room, note) -> open.compute(room, (_, _) -> note.start()));
    return open;
  }

  private static @Nullable Position firstOf(Set<Position> joins) {
    if (joins.contains(Stay.LONG_AGO)) {
      return Stay.LONG_AGO;
    }
    return joins.isEmpty() ? null : Collections.min(joins, comparingLong(Position::offset));
  }

  /**
   * Each room's by their starts. A span was stored before its leave, so one that the open stay
   * covers is of a leave that failed.
   */
  private Map<String, List<Span>> endedByRoom(Map<String, Position> open) {
    var all = new ArrayList<>(spans);
    notes
        .byRoom()
        .forEach(
            (room, note) -> {
              if (note.ended() instanceof Span nameless) {
                all.add(nameless.in(room));
              }
            });
    var byStart = new HashMap<String, TreeMap<Long, Span>>();
    for (Span span : all) {
      if (!(open.get(span.room()) instanceof Position from)
          || span.from().offset() < from.offset()) {
        byStart
            .computeIfAbsent(span.room(), _ -> new TreeMap<>())
            .merge(span.from().offset(), span, Span::merge);
      }
    }
    var byRoom = new TreeMap<String, List<Span>>();
    byStart.forEach((room, ofRoom) -> byRoom.put(room, List.copyOf(ofRoom.values())));
    return byRoom;
  }

  /** Clocks may have differed, so a room's stays get its times in the order of their offsets. */
  private static List<Dated> dated(List<Span> spans, @Nullable Position open, Origin origin) {
    long[] times = spans.stream().mapToLong(Span::leftAtMillis).sorted().toArray();
    var dated = new ArrayList<Dated>();
    for (int i = 0; i < spans.size(); i++) {
      Span span = spans.get(i);
      var effects = new ArrayList<Effect>();
      effects.add(new Effect.In(span.room(), span.from()));
      effects.add(
          new Effect.Out(span.room(), span.mayBeLonger() ? null : span.until(), span.isRemoval()));
      Position next = i + 1 < spans.size() ? spans.get(i + 1).from() : open;
      if (origin != Origin.ONLY_8 && next != null && next.offset() > span.until().offset()) {
        // A removal gives no posts, but a lost gap for the stays that may have come between.
        effects.add(new Effect.In(span.room(), span.until()));
        effects.add(new Effect.Out(span.room(), next, true));
      } else if (origin == Origin.ONLY_EARLIER && next == null) {
        // So does an unknown end, for those that may have followed.
        effects.add(new Effect.In(span.room(), span.until()));
        effects.add(new Effect.Out(span.room(), null, false));
      }
      dated.add(new Dated(times[i], effects));
    }
    return dated;
  }
}
