package dev.troupe.cluster.view;

import java.util.List;

/**
 * The nodes that answer for one shard. A seat belongs to a node's name, so it outlives a restart.
 *
 * <p>From one view to the next a group gains one seat or loses one, never both, so any majority of
 * it overlaps any majority of its successor. At most one home is new.
 *
 * @param seats 5 names; 3 in a cluster of 3 or 4; fewer only while the cluster is smaller than 3;
 *     one more while a seat changes hands. Each is a member of the view
 * @param since the number of the view that last changed the seats or their order
 */
public record Group(List<String> seats, long since) {
  /** How many nodes keep a copy of a shard's state. */
  public static final int HOMES = 3;

  /** How many seats a group has in a cluster of at least so many nodes. */
  public static final int SEATS = 5;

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
