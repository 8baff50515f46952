package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.Comparator;
import java.util.List;

/**
 * One room's accepted posts, indexed so that finding what a stretch missed costs about as much as
 * it did miss. Posters race, so the order of numbers is only roughly that of due times.
 */
final class AcceptedPosts {
  /** So many posts, of which the oldest was due at that time. */
  record Missed(int count, long oldest) {
    static final Missed NOTHING = new Missed(0, Long.MAX_VALUE);

    Missed and(long due) {
      return new Missed(count + 1, Math.min(oldest, due));
    }
  }

  private final List<Post> posts;
  private final long[] numbers;
  private final long[] sortedDues;
  private final long[] latestDueUpTo;
  private final long[] earliestDueFrom;

  AcceptedPosts(List<Post> accepted) {
    posts = accepted.stream().sorted(Comparator.comparingLong(Post::number)).toList();
    numbers = posts.stream().mapToLong(Post::number).toArray();
    sortedDues = posts.stream().mapToLong(Post::due).sorted().toArray();
    latestDueUpTo = posts.stream().mapToLong(Post::due).toArray();
    earliestDueFrom = latestDueUpTo.clone();
    for (int up = 1, down = numbers.length - 2; down >= 0; up++, down--) {
      latestDueUpTo[up] = Math.max(latestDueUpTo[up], latestDueUpTo[up - 1]);
      earliestDueFrom[down] = Math.min(earliestDueFrom[down], earliestDueFrom[down + 1]);
    }
  }

  List<Post> inOrder() {
    return posts;
  }

  /** How many are numbered from {@code first} to {@code last}. */
  int numbered(long first, long last) {
    return above(numbers, last) - above(numbers, first - 1);
  }

  /** Those due after {@code from} and no later than {@code to}. */
  Missed dueBetween(long from, long to) {
    int start = above(sortedDues, from);
    int count = above(sortedDues, to) - start;
    return count > 0 ? new Missed(count, sortedDues[start]) : Missed.NOTHING;
  }

  /** Of those due between the two times, the ones that came before the stretch's first. */
  Missed before(Stretch stretch, long from, long to) {
    Missed missed = Missed.NOTHING;
    for (int i = above(numbers, stretch.first() - 1) - 1; i >= 0 && latestDueUpTo[i] > from; i--) {
      missed = andIfDue(missed, posts.get(i).due(), from, to);
    }
    return missed;
  }

  /** Of those due between the two times, the ones that came after the stretch's last. */
  Missed after(Stretch stretch, long from, long to) {
    if (stretch.first() == 0) {
      return dueBetween(from, to);
    }
    Missed missed = Missed.NOTHING;
    for (int i = above(numbers, stretch.last());
        i < numbers.length && earliestDueFrom[i] <= to;
        i++) {
      missed = andIfDue(missed, posts.get(i).due(), from, to);
    }
    return missed;
  }

  private static Missed andIfDue(Missed missed, long due, long from, long to) {
    return due > from && due <= to ? missed.and(due) : missed;
  }

  /** The index of the first element greater than {@code value}. */
  private static int above(long[] sorted, long value) {
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = low + high >>> 1;
      if (sorted[middle] > value) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
