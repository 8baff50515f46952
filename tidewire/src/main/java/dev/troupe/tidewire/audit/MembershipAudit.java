package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Change;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who is in a room at the end, by what sessions were told, against the world and the acknowledged
 * joins and leaves. Without this, a session that never heard of a room would be owed nothing.
 */
record MembershipAudit(
    World world, Hosting hosting, Circumstances circumstances, Findings findings) {
  void check(int room, History history) {
    Int2IntOpenHashMap sessions = new Int2IntOpenHashMap();
    history.stretches.stream()
        .filter(stretch -> stretch.ended() == Cause.FINISHED)
        .forEach(stretch -> sessions.addTo(stretch.user(), 1));
    history.outages.stream()
        .filter(outage -> outage.ended() == Cause.FINISHED)
        .forEach(outage -> sessions.addTo(outage.user(), 1));
    IntSet founders = world.isHot(room) ? IntSet.of() : new IntOpenHashSet(world.members(room));
    IntSet users = new IntOpenHashSet(founders);
    users.addAll(sessions.keySet());
    users.addAll(history.changesByUser.keySet());
    for (int user : users) {
      List<Change> changes = history.changes(user);
      List<Change> done =
          changes.stream().filter(each -> each.answer() == Answer.ACCEPTED).toList();
      findings.add(Count.CHANGES, done.size());
      if (isKnown(room, user, changes)) {
        boolean member =
            done.stream()
                .max(Comparator.comparingLong(Change::asked))
                .map(Change::join)
                .orElse(founders.contains(user));
        compare(room, user, member, sessions.get(user));
      }
    }
  }

  private void compare(int room, int user, boolean member, int sessions) {
    if (sessions != (member ? world.sessions(user) : 0)) {
      findings.violation(
          member
              ? "P4: a member's sessions are not all in its room"
              : "P4: a non-member is in a room",
          "user %d has %d of its %d sessions in room %d"
              .formatted(user, sessions, world.sessions(user), room));
    }
  }

  /** A change without a definite answer may take effect at any later time. */
  private boolean isKnown(int room, int user, List<Change> changes) {
    long asked = changes.stream().filter(change -> change.answer() == Answer.NONE).count();
    long settled =
        changes.stream()
            .filter(change -> change.answer() == Answer.ACCEPTED || change.answer().isRefusal())
            .count();
    int moves = hosting.moves().size();
    boolean mayHaveChanged = world.isHot(room) || world.workload().membershipChurn() > 0;
    return asked == settled
        && circumstances.finished().contains(hosting.host(user, moves))
        && (!mayHaveChanged
            || IntStream.range(0, moves)
                .allMatch(move -> circumstances.recorded().contains(hosting.host(user, move))));
  }
}
