package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.tidewire.lease.End;
import dev.troupe.tidewire.lease.Lease;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Notices that a membership may have begun and ended between two of a forwarder's lists, so that
 * neither has it. It runs inside the forwarder.
 *
 * <p>Invariant: such an end is noticed no later than with the first list that has a later join of
 * its room. The user revokes the end before it takes up that join, so this node has heard of it by
 * then, or has no lease that covers the time between.
 */
final class ListedEnds {
  private record Told(String room, long leftAtMillis, long at) {}

  /** The ends that lists have lately shown, since their revocations may come after them. */
  private List<Told> told = List.of();

  /** All ends that were revoked before this time are accounted for. */
  private long accountedUntil;

  ListedEnds(long now) {
    accountedUntil = now;
  }

  /**
   * Says yes once for each time that the sessions must search.
   *
   * @param listed the rooms of the last list, whose ends a later one will show
   */
  boolean takeDoubt(Chat chat, String user, Set<String> listed) {
    Lease lease = chat.leases().of(user);
    if (lease.isHeldAt(chat.nanoTime())
        && lease.covers(accountedUntil)
        && chat.forwarders().endsOf(user) instanceof HeardEnds ends
        && ends.allSince(accountedUntil, end -> listed.contains(end.room()) || isTold(end))) {
      return false;
    }
    accountedUntil = chat.nanoTime();
    return true;
  }

  /** The sessions get a list with these ends, from a check that began then. */
  void onList(long checkedAt, List<Span> ended) {
    accountedUntil = checkedAt - accountedUntil > 0 ? checkedAt : accountedUntil;
    told =
        List.copyOf(
            Stream.concat(
                    told.stream().filter(it -> checkedAt - it.at() < HeardEnds.RECENT),
                    ended.stream().map(it -> new Told(it.room(), it.leftAtMillis(), checkedAt)))
                .toList());
  }

  private boolean isTold(End end) {
    return end.leftAtMillis() == End.OF_NO_MEMBERSHIP
        || told.stream()
            .anyMatch(
                it -> it.leftAtMillis() == end.leftAtMillis() && it.room().equals(end.room()));
  }
}
