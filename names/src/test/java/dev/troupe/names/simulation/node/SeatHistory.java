package dev.troupe.names.simulation.node;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;

/**
 * The seats of one name's group as one node knew them, by the time at which it learnt of each view.
 * A view can come long after it was agreed, and give a seat to a node beyond a cut. So P3 must be
 * judged by the group of the moment in question, and not by that of the judging.
 */
record SeatHistory(NavigableMap<Long, List<String>> seats) {
  /** A hold outlasts the view in which it had its majority by less than a lease. */
  private static final long LEASE = Duration.ofSeconds(3).toNanos();

  /** Whether a node of this side can have held the name at some time in that span. */
  boolean allowsAHolder(Collection<String> side, long from, long to) {
    Long first = seats.floorKey(from - LEASE);
    return seats.subMap(first == null ? from - LEASE : first, true, to, true).values().stream()
        .anyMatch(group -> 2 * group.stream().filter(side::contains).count() > group.size());
  }
}
