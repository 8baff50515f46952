package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The posts of one room that were accepted or seen by anyone, in order of epoch and offset. */
final class KnownPosts {
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /**
   * A post that was published between {@code due} and {@code answered}. If no poster was told of
   * it, its neighbours give those times.
   *
   * @param sent when the attempt that got through was made, or later if that is not known
   */
  record Known(long epoch, long offset, long due, long sent, long answered) {}

  private static final Comparator<Known> BY_POSITION =
      Comparator.comparingLong(Known::epoch).thenComparingLong(Known::offset);

  private final List<Known> posts = new ArrayList<>();
  private final List<Known> onlySeen = new ArrayList<>();

  KnownPosts(History room) {
    for (Post post : room.accepted()) {
      long sent = post.setback().delayed() ? post.answered() : post.due();
      posts.add(new Known(post.epoch(), post.offset(), post.due(), sent, post.answered()));
    }
    Map<Long, Long> covered = new HashMap<>();
    for (Stretch stretch : withPosts(room.stretches)) {
      long after = Math.max(stretch.after(), covered.getOrDefault(stretch.epoch(), 0L));
      if (after < stretch.last()) {
        findUnaccepted(stretch, after);
        covered.put(stretch.epoch(), stretch.last());
      }
    }
    posts.addAll(onlySeen);
    posts.sort(BY_POSITION);
  }

  /** Those that clients got, although no poster was told that they were accepted. */
  List<Known> onlySeen() {
    return onlySeen;
  }

  /** The post at a position, if anyone knows of it. */
  Optional<Known> at(long epoch, long offset) {
    return firstAfter(epoch, offset - 1).filter(post -> post.offset == offset);
  }

  /** The next post of an epoch. */
  Optional<Known> firstAfter(long epoch, long offset) {
    int index = indexAfter(epoch, offset);
    return index < posts.size() && posts.get(index).epoch == epoch
        ? Optional.of(posts.get(index))
        : Optional.empty();
  }

  /** The first post of an epoch. */
  Optional<Known> first(long epoch) {
    return firstAfter(epoch, Long.MIN_VALUE);
  }

  /** The last post of an epoch. */
  Optional<Known> last(long epoch) {
    int index = indexAfter(epoch, Long.MAX_VALUE) - 1;
    return index >= 0 && posts.get(index).epoch == epoch
        ? Optional.of(posts.get(index))
        : Optional.empty();
  }

  /** The first post of each epoch. */
  List<Known> beginnings() {
    List<Known> firsts = new ArrayList<>();
    for (int at = 0; at < posts.size(); at = indexAfter(posts.get(at).epoch, Long.MAX_VALUE)) {
      firsts.add(posts.get(at));
    }
    return firsts;
  }

  /** Passes on the posts that are in none of the stretches. It costs nothing for the others. */
  void forEachOutside(List<Stretch> stretches, Consumer<Known> each) {
    int next = 0;
    for (Stretch stretch : withPosts(stretches)) {
      for (int end = indexAfter(stretch.epoch(), stretch.after()); next < end; next++) {
        each.accept(posts.get(next));
      }
      next = Math.max(next, indexAfter(stretch.epoch(), stretch.last()));
    }
    posts.subList(next, posts.size()).forEach(each);
  }

  private void findUnaccepted(Stretch stretch, long after) {
    long epoch = stretch.epoch();
    int index = indexAfter(epoch, after);
    for (long offset = after + 1; offset <= stretch.last(); offset++) {
      while (index < posts.size() && isAtOrBefore(posts.get(index), epoch, offset)) {
        index++;
      }
      Known before = index > 0 && posts.get(index - 1).epoch == epoch ? posts.get(index - 1) : null;
      if (before == null || before.offset != offset) {
        long by = firstAfter(epoch, offset).map(Known::answered).orElse(stretch.to());
        onlySeen.add(new Known(epoch, offset, before == null ? LONG_AGO : before.due, by, by));
      }
    }
  }

  private static List<Stretch> withPosts(List<Stretch> stretches) {
    List<Stretch> sorted = new ArrayList<>(stretches);
    sorted.removeIf(stretch -> stretch.last() == stretch.after());
    sorted.sort(Comparator.comparingLong(Stretch::epoch).thenComparingLong(Stretch::after));
    return sorted;
  }

  private int indexAfter(long epoch, long offset) {
    int low = 0;
    for (int high = posts.size(); low < high; ) {
      int middle = low + high >>> 1;
      if (isAtOrBefore(posts.get(middle), epoch, offset)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean isAtOrBefore(Known post, long epoch, long offset) {
    return post.epoch == epoch ? post.offset <= offset : post.epoch < epoch;
  }
}
