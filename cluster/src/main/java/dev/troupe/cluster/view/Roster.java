package dev.troupe.cluster.view;

import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * A group's seats, each with the very start that has it. Answers may be counted towards one
 * majority only if they were given under one roster.
 *
 * @param number the view that last changed the group, admitted one of its seats or recorded a loss
 *     of its logs. It never falls, and a shard's rosters of one number have the same starts in the
 *     same order
 * @param voting so many of the seats, from the first, make up its majorities. A further one is the
 *     leaver of a {@link Vacancy}
 * @param formerSize how many seats the group had before its last step
 * @param lostIn see {@link Logs#lostIn(int)}
 * @param leastDisks see {@link Logs#needThreeDisks}
 * @param counted so many of the seats, from the first, count towards a {@link #quorum}
 */
public record Roster(
    long number,
    List<Seat> seats,
    int voting,
    int formerSize,
    long lostIn,
    int leastDisks,
    int counted) {
  /**
   * One seat.
   *
   * @param since the view in which this start, with the stores that it has now, took this seat
   * @param declared see {@link View#declared}
   * @param unconfirmed see {@link View#unconfirmed}
   */
  public record Seat(NodeId node, String zone, long since, boolean declared, boolean unconfirmed) {}

  /** Makes the seats immutable. */
  public Roster {
    seats = List.copyOf(seats);
  }

  /** The seats that store the shard's data. */
  public List<Seat> homes() {
    return seats.subList(0, Math.min(Group.HOMES, seats.size()));
  }

  /** The least number of seats of which any two sets overlap. */
  public int majority() {
    return voting / 2 + 1;
  }

  /** So many seats must agree to anything that is done to a log. */
  public int quorum() {
    return Math.max(majority(), leastDisks);
  }

  /**
   * How many of some seats are left if the zone with most of them is lost. With two left, a copy
   * outlives that zone and any one node.
   *
   * @param some a bit for each seat, by its position
   */
  public int spreadOf(int some) {
    int most = 0;
    for (int rest = some; rest != 0; ) {
      String zone = seats.get(Integer.numberOfTrailingZeros(rest)).zone();
      int before = Integer.bitCount(rest);
      for (int position = 0; rest >> position != 0; position++) {
        if (seats.get(position).zone().equals(zone)) {
          rest &= ~(1 << position);
        }
      }
      most = Math.max(most, before - Integer.bitCount(rest));
    }
    return Integer.bitCount(some) - most;
  }

  /** So many seats overlap every majority, from before the group's last step or after it. */
  public int mergeQuorum() {
    return (Math.max(voting, formerSize) + 1) / 2;
  }

  /** Whether so many seats can be all that is left of a quorum, before the last step or after. */
  public boolean mayBeAllCopies(int count) {
    int dropped = Math.max(0, formerSize - seats.size());
    return count >= Math.min(quorum(), Math.max(formerSize / 2 + 1, leastDisks) - dropped)
        || count == seats.size();
  }

  /** The same, if another seat is known to have all that was committed before the last step. */
  public boolean mayBeAllCopiesSinceStep(int count) {
    return count >= quorum() || count == seats.size();
  }

  /**
   * Whether a seat was dropped, and no view records yet that its commits are on three disks again.
   */
  public boolean awaitsThirdCopies() {
    return leastDisks >= Group.HOMES && seats.size() < Math.min(formerSize, Group.SEATS);
  }

  /** Whether that start has a seat which misses all commits, and so counts for no majority. */
  public boolean isLeaver(NodeId node) {
    return voting < seats.size() && seats.getLast().node.equals(node);
  }

  /** The seat of this very start of a node. */
  public Optional<Seat> seatOf(NodeId node) {
    return seats.stream().filter(seat -> seat.node.equals(node)).findFirst();
  }
}
