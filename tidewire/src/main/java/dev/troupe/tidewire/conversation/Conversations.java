package dev.troupe.tidewire.conversation;

import dev.troupe.tidewire.stays.Stay;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.TopicKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes users' lists of conversations. No list is stored, so a post costs nothing for each member.
 * The rooms' heads on disk give the order, and only the rooms of one page are read. Thread-safe.
 *
 * @param <E> the type of a post
 */
public final class Conversations<E> {
  /** The most conversations that a page may be asked for. */
  public static final int MAX_LIMIT = 100;

  /** Even at six bytes of JSON for each, a page takes under half of what may wait for a client. */
  private static final int ENOUGH_CHARACTERS = 48 << 10;

  /** This leaves most of a node's share of the disks to posts. */
  static final int MOST_READS = 4096;

  /** Heads are read a shard at a time. */
  private static final int MOST_READS_OF_HEADS = 512;

  private static final int READS_OF_A_SUMMARY = 3;

  /**
   * Some conversations, the latest first.
   *
   * @param next where the next page begins, or null if this is the last
   * @param <E> the type of a post
   */
  public record Page<E>(List<Conversation<E>> conversations, @Nullable Place next) {}

  private final TopicKind<E> rooms;
  private final ReadMarks marks;
  private final ToIntFunction<E> length;
  private final ListBudget reads = new ListBudget(MOST_READS);

  /** The rooms must be durable, and {@code length} gives the characters of a post. */
  public Conversations(TopicKind<E> rooms, ReadMarks marks, ToIntFunction<E> length) {
    this.rooms = rooms;
    this.marks = marks;
    this.length = length;
  }

  /**
   * A page of the rooms in which a user has these stays. It is shorter if their posts are long.
   *
   * @param after the last page's {@link Page#next}, or null for the first
   * @return fails with {@link RejectedExecutionException} while the node makes too many
   */
  public CompletableFuture<Page<E>> page(
      String user, Map<String, Stay> stays, @Nullable Place after, int limit) {
    int cost =
        1
            + Math.min(stays.size(), MOST_READS_OF_HEADS)
            + READS_OF_A_SUMMARY * Math.min(stays.size(), limit);
    return reads.read(user, cost, () -> read(user, stays, after, limit));
  }

  private CompletableFuture<Page<E>> read(
      String user, Map<String, Stay> stays, @Nullable Place after, int limit) {
    return rooms
        .latestTimes(stays.keySet())
        .thenCombine(
            marks.of(user),
            (times, read) -> {
              List<Place> rest =
                  stays.keySet().stream()
                      .map(room -> new Place(times.getOrDefault(room, 0L), room))
                      .filter(place -> after == null || place.compareTo(after) > 0)
                      .sorted()
                      .toList();
              return fill(rest, limit, stays, read);
            })
        .thenCompose(page -> page);
  }

  private CompletableFuture<Page<E>> fill(
      List<Place> rest, int limit, Map<String, Stay> stays, Map<String, Position> read) {
    List<CompletableFuture<Conversation<E>>> asked =
        rest.stream()
            .limit(limit)
            .map(
                place ->
                    describe(
                        place,
                        Objects.requireNonNull(stays.get(place.room())),
                        read.get(place.room())))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(_ -> cut(rest, asked.stream().map(CompletableFuture::resultNow).toList()));
  }

  private CompletableFuture<Conversation<E>> describe(
      Place place, Stay stay, @Nullable Position read) {
    if (place.timeMillis() == 0) {
      return CompletableFuture.completedFuture(new Conversation<>(place.room(), 0, null, read, 0));
    }
    return rooms
        .get(place.room())
        .summary(read == null ? stay.from() : Marks.later(stay.from(), read), stay.history())
        .thenApply(
            it -> {
              long millis =
                  Math.max(place.timeMillis(), it.last() == null ? 0 : it.last().timeMillis());
              return new Conversation<>(place.room(), millis, it.last(), read, it.unread());
            });
  }

  /** A room may have had another post since its place was read, so the page is sorted again. */
  private Page<E> cut(List<Place> rest, List<Conversation<E>> found) {
    var taken = new ArrayList<Conversation<E>>();
    for (int characters = 0; taken.size() < found.size() && characters < ENOUGH_CHARACTERS; ) {
      taken.add(found.get(taken.size()));
      if (taken.getLast().last() instanceof Event.Published<E> last) {
        characters += length.applyAsInt(last.message());
      }
    }
    Place next = taken.size() < rest.size() ? rest.get(taken.size() - 1) : null;
    taken.sort(Comparator.comparing(it -> new Place(it.timeMillis(), it.room())));
    return new Page<>(List.copyOf(taken), next);
  }
}
