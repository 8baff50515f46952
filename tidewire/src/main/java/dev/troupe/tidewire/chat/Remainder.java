package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a client is owed of a room that its user has left. Offsets are compared across epochs, as in
 * {@link Joins}.
 */
final class Remainder {
  final String room;
  Position reached;

  /** The starts of the memberships that the session has seen end. */
  final Set<Position> ended = HashSet.newHashSet(1);

  /** Null until they are known. */
  @Nullable List<Span> spans;

  /** If not, any stay may be missing from them, whichever others are known. */
  boolean hasAllSpans;

  /** Counts the reasons to read the spans anew. A read from before the last is too old. */
  int outdatings;

  WritesInReach writes = new WritesInReach();

  /** When it was first {@linkplain #isInDoubt in doubt}. */
  @Nullable Long doubtedSince;

  /** Whether its spans are to be read again, but not yet. */
  boolean isResting;

  /** When it is late, unless it gets further. Null if the client can wait. */
  @Nullable Long dueAt;

  /** Whether the session has had a list without it, so that a later join is a matter apart. */
  boolean wasUnlisted;

  /** Nothing is kept between {@link #reached} and this offset. */
  long emptyThrough;

  /** How far the next page is to go. History has the newest first, so all of that must fit. */
  long reach = Remainders.POSTS_A_PAGE;

  Remainder(String room, Position reached) {
    this.room = room;
    this.reached = reached;
  }

  /** Further memberships may have ended. */
  void outdate() {
    spans = null;
    outdatings++;
    writes = new WritesInReach();
  }

  /** A client that comes back after a removal gets no more of that membership. */
  @Nullable Span nextSpan() {
    return known().stream()
        .filter(it -> it.hasPostsAfter(reached) && (!it.isRemoval() || ended.contains(it.from())))
        .min(Comparator.comparingLong(it -> it.until().offset()))
        .orElse(null);
  }

  boolean isLateAt(long now) {
    return dueAt != null && now - dueAt >= 0;
  }

  /** Whether the client surely has all posts of the memberships that began before that offset. */
  boolean lacksNothingBefore(long offset) {
    return hasAllSpans
        && ownStart() >= 0
        && known().stream().map(Span::from).toList().containsAll(ended)
        && hasReadTheKnownBefore(offset);
  }

  /**
   * Whether its next step would be a gap that a read of all homes might spare the client.
   *
   * @param join the start of the present membership, if there is one
   */
  boolean isInDoubt(@Nullable Position join) {
    long next =
        nextSpan() instanceof Span span
            ? span.from().offset()
            : join != null && !wasUnlisted ? join.offset() : Long.MAX_VALUE;
    return spans != null && !hasAllSpans && next > reached.offset() && hasReadTheKnownBefore(next);
  }

  boolean needsSpans() {
    return spans == null && !isResting;
  }

  boolean isRead() {
    return spans != null && nextSpan() == null;
  }

  /** That of the membership in which the client stands, or -1 if none is known. */
  private long ownStart() {
    return known().stream()
        .mapToLong(it -> it.from().offset())
        .filter(from -> from <= reached.offset())
        .max()
        .orElse(-1);
  }

  private boolean hasReadTheKnownBefore(long offset) {
    long own = ownStart();
    return known().stream()
        .filter(it -> it.from().offset() >= own && it.from().offset() < offset)
        .allMatch(it -> it.isReadAt(reached));
  }

  /** Where a gap leaves the client that stands for all that it lacks. */
  Position end() {
    return known().stream()
        .map(Span::until)
        .filter(until -> until.offset() > reached.offset())
        .max(Comparator.comparingLong(Position::offset))
        .orElse(reached);
  }

  private List<Span> known() {
    return spans == null ? List.of() : spans;
  }
}
