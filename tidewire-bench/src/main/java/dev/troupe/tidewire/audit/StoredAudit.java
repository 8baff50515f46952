package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.KnownPosts.Known;
import dev.troupe.tidewire.audit.Traces.Kind;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Jump;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.StoredPost;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Sets a durable room's history against the ledgers, or asks for it if a loss, a gap or a repeat
 * was counted there. The ledgers know a post that no poster was told of only by its position, and
 * the history says which post it is.
 *
 * <p>It excuses one thing: an intact post that is stored once, and whose entry went with a killed
 * node or a missing ledger. A delivery that was missed stays a violation, whether its post is gone
 * or only late.
 */
final class StoredAudit {
  private record Place(long epoch, long offset) {}

  /** One of a user's posts, by its tag or by when it was due. */
  private record Identity(int user, long mark) {}

  private static final Comparator<Place> IN_ORDER =
      Comparator.comparingLong(Place::epoch).thenComparingLong(Place::offset);

  private final int room;
  private final History entries;
  private final Findings findings;
  private final NavigableMap<Place, StoredPost> stored = new TreeMap<>(IN_ORDER);

  /** Where an accepted post is missing from the history, or has been replaced. */
  private final Set<Place> gone = new HashSet<>();

  private boolean isSuspect;

  StoredAudit(int room, History entries, Findings findings) {
    this.room = room;
    this.entries = entries;
    this.findings = findings;
    if (entries.stored != null) {
      entries.stored.posts().forEach(it -> stored.put(new Place(it.epoch(), it.offset()), it));
      entries.accepted().stream().filter(it -> !holds(it)).forEach(it -> gone.add(placeOf(it)));
    }
  }

  /** Something was counted that the history would tell more of. */
  void suspect() {
    isSuspect = true;
  }

  /** Those of {@code posts} whose positions are not known to be in the history. */
  List<Known> withoutTheStored(List<Known> posts) {
    return isRead()
        ? posts.stream().filter(it -> !stored.containsKey(placeOf(it))).toList()
        : posts;
  }

  void traceMissed(Known post, List<Stretch> timeline, boolean countsAsLost) {
    Place place = placeOf(post);
    Kind kind;
    if (!stored.containsKey(place) || gone.contains(place)) {
      kind = Kind.MISSED_GONE;
    } else {
      kind = liesAhead(post, timeline) ? Kind.MISSED_LATE : Kind.MISSED_SKIPPED;
    }
    trace(
        kind, () -> "%s%s, %s".formatted(countsAsLost ? "counted as lost, " : "", post, timeline));
  }

  void traceRepeat(int user, long epoch, long first, long last) {
    suspect();
    for (StoredPost post : between(epoch, first, last)) {
      trace(Kind.DELIVERED_AGAIN, () -> "to user %d, %s".formatted(user, post));
    }
  }

  /** Comes after the room's other checks. */
  void check(KnownPosts known, MissingEntries missingEntries) {
    entries.jumps.forEach(this::traceJump);
    for (Stretch stretch : entries.stretches) {
      if (stretch.ended().isGap()) {
        trace(Kind.GAPS, stretch::toString);
      }
    }
    if (isRead()) {
      findings.traces().addRead();
      entries.accepted().stream().filter(it -> !holds(it)).forEach(this::reportGone);
      withoutTheStored(known.onlySeen()).forEach(this::reportGone);
      checkEachWasMadeOnce(missingEntries);
    } else if (isSuspect || !known.onlySeen().isEmpty()) {
      // By the ledgers alone, an attempt in doubt that had no effect can hide a second copy.
      findings.traces().addUnread(room, isSuspect);
    }
  }

  private void checkEachWasMadeOnce(MissingEntries missingEntries) {
    Map<Identity, List<Post>> byDue =
        entries.posts.stream()
            .collect(Collectors.groupingBy(it -> new Identity(it.user(), it.due())));
    Map<Identity, StoredPost> byTag = new HashMap<>();
    for (StoredPost post : stored.values()) {
      StoredPost first = byTag.putIfAbsent(new Identity(post.user(), post.tag()), post);
      List<Post> made = byDue.getOrDefault(new Identity(post.user(), post.due()), List.of());
      if (!post.intact()) {
        violation("A stored post is not what was posted", post);
      } else if (first != null) {
        findings.add(Count.DUPLICATED, 1);
        violation("P1: a post was stored twice", List.of(first, post));
        trace(Kind.POSTS_STORED_AGAIN, () -> "%s, first at %d".formatted(post, first.offset()));
      } else if (made.isEmpty()
          && missingEntries.reasonFor(post).orElse(null) instanceof Kind why) {
        trace(why, post::toString);
      } else if (made.stream().noneMatch(StoredAudit::mayHaveTakenEffect)) {
        violation("P1: a post was stored that was refused or never made", List.of(post, made));
      }
    }
  }

  private static boolean mayHaveTakenEffect(Post post) {
    return post.answer() == Answer.ACCEPTED || post.setback().inDoubt();
  }

  private void traceJump(Jump jump) {
    suspect();
    if (jump.next() <= jump.after()) {
      traceRepeat(jump.user(), jump.epoch(), jump.next(), jump.next());
    } else if (jump.after() != Stretch.NO_OFFSET) {
      for (StoredPost post : between(jump.epoch(), jump.after() + 1, jump.next() - 1)) {
        trace(Kind.MISSED_SKIPPED, () -> "counted as lost, %s, %s".formatted(post, jump));
      }
    }
  }

  /** Whether the client was in the room from the post to the end, and never got as far as it. */
  private static boolean liesAhead(Known post, List<Stretch> timeline) {
    return timeline.stream()
        .noneMatch(
            it ->
                (it.epoch() == post.epoch() && it.last() >= post.offset())
                    || (it.ended() == Cause.LEFT && it.to() > post.due()));
  }

  private boolean holds(Post accepted) {
    StoredPost found = stored.get(placeOf(accepted));
    return found != null && found.user() == accepted.user() && found.due() == accepted.due();
  }

  private Collection<StoredPost> between(long epoch, long first, long last) {
    return stored.subMap(new Place(epoch, first), true, new Place(epoch, last), true).values();
  }

  private void reportGone(Object post) {
    violation("A post that was accepted or delivered is not in its room's history", post);
    trace(Kind.POSTS_GONE, post::toString);
  }

  private void violation(String what, Object example) {
    findings.violation(what, "room %d, %s".formatted(room, example));
  }

  private void trace(Kind kind, Supplier<String> what) {
    suspect();
    if (isRead()) {
      findings.traces().add(kind, room, what);
    }
  }

  private boolean isRead() {
    return entries.stored != null;
  }

  private static Place placeOf(Post post) {
    return new Place(post.epoch(), post.offset());
  }

  private static Place placeOf(Known post) {
    return new Place(post.epoch(), post.offset());
  }
}
