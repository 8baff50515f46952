package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;

/**
 * Compares what one room's sessions were told with each user's {@link Membership}: who is in the
 * room at the end, who was told that it had left, and whose post was refused as a stranger's.
 * Without this, a session that never heard of a room would be owed nothing.
 */
final class MembershipAudit {
  /** A session may hear of a leave so long after another session has joined again. */
  private static final long NOTICE_MICROS = 5_000_000;

  private final World world;
  private final Hosting hosting;
  private final Circumstances circumstances;
  private final Findings findings;
  private final int room;
  private final History history;
  private final IntSet founders;
  private final Int2ObjectMap<Membership> memberships = new Int2ObjectOpenHashMap<>();

  MembershipAudit(
      World world,
      Hosting hosting,
      Circumstances circumstances,
      Findings findings,
      int room,
      History history) {
    this.world = world;
    this.hosting = hosting;
    this.circumstances = circumstances;
    this.findings = findings;
    this.room = room;
    this.history = history;
    founders = world.isHot(room) ? IntSet.of() : new IntOpenHashSet(world.members(room));
  }

  void check() {
    checkEnd();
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

  private boolean isSurelyInside(int user, long from, long to) {
    return hasAllChanges(user) && membership(user).isSurelyInside(from, to);
  }

  private void checkEnd() {
    Int2IntOpenHashMap sessions = new Int2IntOpenHashMap();
    history.stretches.stream()
        .filter(stretch -> stretch.ended() == Cause.FINISHED)
        .forEach(stretch -> sessions.addTo(stretch.user(), 1));
    history.outages.stream()
        .filter(outage -> outage.ended() == Cause.FINISHED)
        .forEach(outage -> sessions.addTo(outage.user(), 1));
    IntSet users = new IntOpenHashSet(founders);
    users.addAll(sessions.keySet());
    users.addAll(history.changesByUser.keySet());
    for (int user : users) {
      Membership membership = membership(user);
      findings.add(Count.CHANGES, membership.acknowledged());
      int lastHost = hosting.host(user, hosting.moves().size());
      if (circumstances.finished().contains(lastHost) && hasAllChanges(user)) {
        membership.inTheEnd().ifPresent(member -> compare(user, member, sessions.get(user)));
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

  private Membership membership(int user) {
    return memberships.computeIfAbsent(
        user,
        _ ->
            new Membership(
                founders.contains(user), history.changes(user), circumstances.skewMicros()));
  }

  /** A node whose ledger is missing may have asked for anything. */
  private boolean hasAllChanges(int user) {
    boolean mayHaveChanged = world.isHot(room) || world.workload().membershipChurn() > 0;
    return !mayHaveChanged
        || IntStream.range(0, hosting.moves().size())
            .allMatch(move -> circumstances.recorded().contains(hosting.host(user, move)));
  }
}
