package dev.troupe.cluster.view;

import java.util.List;

/**
 * The nodes that answer for one shard. A seat belongs to a node's name, so it outlives a restart.
 * From one view to the next a group gains, loses or replaces at most one seat.
 *
 * @param seats 5 names; 3 in a cluster of 3 or 4; fewer only while the cluster is smaller than 3
 * @param since the number of the view that last changed the seats
 */
public record Group(List<String> seats, long since) {
  /** How many nodes keep a copy of a shard's state. */
  public static final int HOMES = 3;

  /** Makes the seats immutable. */
  public Group {
    seats = List.copyOf(seats);
  }

  /** The seats that store the shard's state. */
  public List<String> homes() {
    return seats.subList(0, Math.min(HOMES, seats.size()));
  }

  /** The least number of seats of which any two sets overlap. */
  public int majority() {
    return seats.size() / 2 + 1;
  }
}
