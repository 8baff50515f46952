package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.PastMemberships.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Which of a user's spans go, and what stays of them.
 *
 * @param marks by room, the last overdue span that may have had posts, as if it were a removal. So
 *     a client that has not come that far gets a gap, which stands for the earlier ones too
 */
record Pruning(List<Span> overdue, Map<String, Span> marks) {
  /** Of its own leaves, and as many removals. */
  private static final int MOST_OF_A_USER = 200;

  /** A client could not remember to have been told of more rooms. */
  private static final int MOST_MARKS = Chat.MAX_LEFT_ROOMS - 2 * MOST_OF_A_USER;

  private static final BinaryOperator<Span> LATER =
      BinaryOperator.maxBy(Comparator.comparingLong(it -> it.until().offset()));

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
    return new Pruning(overdue, marks);
  }
}
