package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.PastMemberships.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Which of a user's spans go, and what stays of them.
 *
 * @param marks by room, the last overdue span that may have had posts, as if it were a removal. So
 *     a client that has not come that far gets a gap, which stands for the earlier ones too
 * @param forerunners by room, a stay that may have left a client at the start of a later one
 *     without an end. A room needs one if it has no mark, or one without an end
 */
record Pruning(List<Span> overdue, Map<String, Span> marks, Map<String, Span> forerunners) {
  /** Of its own leaves, and as many removals. */
  private static final int MOST_OF_A_USER = 200;

  /** A client could not remember to have been told of more rooms. */
  private static final int MOST_MARKS = Chat.MAX_LEFT_ROOMS - 2 * MOST_OF_A_USER;

  private static final BinaryOperator<Span> LATER =
      BinaryOperator.maxBy(
          Comparator.<Span>comparingLong(it -> it.until().offset())
              .thenComparing(Span::mayBeLonger));

  static Pruning of(Set<Span> all, long expiredAtMillis) {
    var overdue = new ArrayList<Span>();
    var marks = new HashMap<String, Span>();
    int leaves = 0;
    int removals = 0;
    for (Span span :
        all.stream().sorted(Comparator.comparingLong(Span::leftAtMillis).reversed()).toList()) {
      int rank = span.isRemoval() ? ++removals : ++leaves;
      if (rank > MOST_OF_A_USER || span.leftAtMillis() < expiredAtMillis) {
        overdue.add(span);
        if (span.mayHavePosts() && (marks.size() < MOST_MARKS || marks.containsKey(span.room()))) {
          marks.merge(span.room(), span.asARemoval(), LATER);
        }
      }
    }
    return new Pruning(overdue, marks, forerunners(overdue, marks));
  }

  /** Whether these are of so many rooms that nothing may be left of another. */
  static boolean fillAllPlaces(Collection<Span> spans) {
    return spans.stream().map(Span::room).distinct().count() >= MOST_MARKS;
  }

  /** What must be on disk before any other overdue span of that room goes. */
  List<Span> keptOf(String room) {
    return Stream.of(marks.get(room), forerunners.get(room)).filter(Objects::nonNull).toList();
  }

  /** Rooms without a mark get only the places that the marks leave. */
  private static Map<String, Span> forerunners(List<Span> overdue, Map<String, Span> marks) {
    var found = new HashMap<String, Span>();
    int places = MOST_MARKS - marks.size();
    for (Span span : overdue) {
      Span kept = span.mayHavePosts() ? span.asARemoval() : span;
      if (marks.get(span.room()) instanceof Span mark
          ? mark.mayBeLonger() && mark.mayFollow(kept)
          : found.containsKey(span.room()) || places-- > 0) {
        found.merge(span.room(), kept, LATER);
      }
    }
    return found;
  }
}
