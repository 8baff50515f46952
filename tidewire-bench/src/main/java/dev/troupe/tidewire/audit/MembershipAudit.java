package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Change;
import dev.troupe.tidewire.ledger.Entry.Listing;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Stray;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Compares what one room's sessions were told with each user's {@link Membership}: who is in the
 * room at the end, who was told that it had left, who was listed, and whose post was refused as a
 * stranger's. Without this, a session that never heard of a room would be owed nothing.
 */
final class MembershipAudit {
  /** A session may hear of a leave so long after another session has joined again. */
  private static final long NOTICE_MICROS = 5_000_000;

  private final World world;
  private final Hosting hosting;
  private final Circumstances circumstances;
  private final Explanations explanations;
  private final Findings findings;
  private final int room;
  private final History history;
  private final IntSet founders;
  private final IntSet users;

  MembershipAudit(
      World world,
      Hosting hosting,
      Circumstances circumstances,
      Explanations explanations,
      Findings findings,
      int room,
      History history) {
    this.world = world;
    this.hosting = hosting;
    this.circumstances = circumstances;
    this.explanations = explanations;
    this.findings = findings;
    this.room = room;
    this.history = history;
    founders = world.isHot(room) ? IntSet.of() : new IntOpenHashSet(world.members(room));
    users = new IntOpenHashSet(founders);
    users.addAll(history.changesByUser.keySet());
    history.stretches.forEach(stretch -> users.add(stretch.user()));
  }

  /** All who ever were in the room, asked to be, or were told of it. */
  IntSet users() {
    return users;
  }

  void check() {
    users.forEach(this::checkEnd);
    history.listings.forEach(this::check);
    if (world.isHot(room)) {
      checkAllHaveJoined(world.hotRoom(room));
    }
    for (Stray stray : history.strays) {
      if (history.changes(stray.user()).isEmpty() && hasAllChanges(stray.user())) {
        findings.violation("A post reached a user who was never in its room", stray);
      }
    }
    for (Stretch stretch : history.stretches) {
      if (stretch.ended() == Cause.LEFT
          && !stretch.seat().slow()
          && isSurelyInside(stretch.user(), stretch.to() - NOTICE_MICROS, stretch.to())) {
        findings.violation("P4: a member was told that it had left", stretch);
      }
    }
    for (Post post : history.posts) {
      if (post.answer() == Answer.NOT_IN_ROOM && !mayBeAStrangers(post)) {
        findings.violation("A member was told not_in_room", post);
      }
    }
  }

  /** Whether the poster may have been outside the room at some time before it had its answer. */
  boolean mayBeAStrangers(Post post) {
    return !isSurelyInside(post.user(), post.due(), post.answered());
  }

  /** Whether the poster was outside the room until it had its answer. */
  boolean isSurelyAStrangers(Post post) {
    return hasAllChanges(post.user())
        && membership(post.user()).isSurelyOutside(post.due(), post.answered());
  }

  private boolean isSurelyInside(int user, long from, long to) {
    return hasAllChanges(user) && membership(user).isSurelyInside(from, to);
  }

  private void checkEnd(int user) {
    Membership membership = membership(user);
    findings.add(Count.CHANGES, membership.acknowledged());
    membership.inDoubt().forEach(this::demandExplanation);
    if (hasFinished(user) && hasAllChanges(user)) {
      long sessions =
          IntStream.range(0, world.sessions(user))
              .mapToObj(device -> history.timeline(user, device))
              .filter(all -> !all.isEmpty() && all.getLast().ended() == Cause.FINISHED)
              .count();
      membership.inTheEnd().ifPresent(member -> compare(user, member, (int) sessions));
    }
  }

  /** The warm-up is for code that is still too slow. */
  private void demandExplanation(Change change) {
    if (change.answer() == Answer.NONE) {
      if (!mayHaveLostItsNode(change)) {
        findings.violation("A join or a leave was never answered", change);
      }
    } else if (change.asked() >= 0
        && !explanations.explainsDelay(change.asked() / 1e6)
        && !explanations.explainsDelay(change.answered() / 1e6)) {
      findings.violation("No event or overload explains an unconfirmed join or leave", change);
    }
  }

  /** Whether a kill or a drain took the user's clients away about when the answer was due. */
  private boolean mayHaveLostItsNode(Change change) {
    double asked = change.asked() / 1e6;
    return IntStream.range(0, hosting.moves().size())
        .filter(move -> hosting.displaces(change.user(), move))
        .mapToObj(move -> hosting.moves().get(move).fault())
        .anyMatch(fault -> explanations.mayHaveCutShort(fault, asked));
  }

  /** A list that is called complete must be whole. In calm, so must any other. */
  private void check(Listing listing) {
    long from = listing.asked() - NOTICE_MICROS;
    long to = listing.answered();
    IntSet listed = new IntOpenHashSet(listing.users());
    boolean calm = explanations.isCalm(from / 1e6) && explanations.isCalm(to / 1e6);
    long since = calm ? from : Long.MIN_VALUE / 2;
    IntPredicate mayBeInside =
        user -> !hasAllChanges(user) || !membership(user).isSurelyOutside(since, to);
    if (listed.size() < listing.users().size()
        || listing.total() < listed.size()
        || !listed.intStream().allMatch(mayBeInside)
        || (calm && listing.total() > users.intStream().filter(mayBeInside).count())) {
      findings.violation("A list of members has someone too many", listing);
    }
    int[] inside = users.intStream().filter(user -> isSurelyInside(user, from, to)).toArray();
    boolean claimsAll = listing.total() == listed.size();
    if ((calm || listing.complete())
        && (listing.total() < inside.length
            || (claimsAll && !IntStream.of(inside).allMatch(listed::contains)))) {
      findings.violation(
          listing.complete()
              ? "A list of members lacks someone, and is called complete"
              : "A list of members lacks someone in calm, and says that it may",
          listing);
    }
  }

  private void checkAllHaveJoined(Event.HotRoom event) {
    for (int user : world.members(room)) {
      OptionalLong joined = membership(user).joinedAt();
      if (joined.isPresent()) {
        findings.atLeast(event, Timing.JOINED, joined.getAsLong() / 1e6 - event.at());
      } else if (hasAllChanges(user) && history.timeline(user, 0).isEmpty()) {
        findings.violation("A member of a hot room never got in", "user " + user);
      }
    }
  }

  private void compare(int user, boolean member, int sessions) {
    if (sessions != (member ? world.sessions(user) : 0)) {
      findings.violation(
          member
              ? "P4: a member's sessions are not all in its room"
              : "P4: a non-member is in a room",
          "user %d has %d of its %d sessions in room %d"
              .formatted(user, sessions, world.sessions(user), room));
    }
  }

  Membership membership(int user) {
    return new Membership(
        founders.contains(user), history.changes(user), circumstances.skewMicros());
  }

  /** Whether the node that a user's clients were on in the end has closed its ledger. */
  boolean hasFinished(int user) {
    return circumstances.finished().contains(hosting.host(user, hosting.moves().size()));
  }

  /** Up to when the record of a client may have holes, since a machine was lost with it. */
  long recordedFrom(int user, List<Stretch> timeline) {
    long from = Long.MIN_VALUE;
    for (int move = 0; move < hosting.moves().size(); move++) {
      if (!circumstances.recorded().contains(hosting.host(user, move))
          && hosting.displaces(user, move)) {
        from = Math.round(hosting.moves().get(move).fault().at() * 1e6);
      }
    }
    boolean lacksPosition = false;
    for (Stretch stretch : timeline) {
      if (lacksPosition || stretch.began() == Cause.FORGOTTEN) {
        from = Math.max(from, stretch.to());
        lacksPosition = stretch.last() == Stretch.NO_OFFSET;
      } else if (stretch.ended() == Cause.DISPLACED
          && stretch.from() < from
          && stretch.to() >= from) {
        from = stretch.from(); // The client has brought this stretch along.
      }
    }
    return from;
  }

  /** A node whose ledger is missing may have asked for anything. */
  boolean hasAllChanges(int user) {
    boolean mayHaveChanged = world.isHot(room) || world.workload().membershipChurn() > 0;
    return !mayHaveChanged
        || IntStream.range(0, hosting.moves().size())
            .allMatch(move -> circumstances.recorded().contains(hosting.host(user, move)));
  }
}
