package dev.troupe.cluster.view;

import java.util.Collections;
import java.util.List;

/**
 * The nodes that answer for one shard. A seat belongs to a node's name, so it outlives a restart.
 *
 * <p>From one view to the next a group gains one seat or loses one, never both, so any majority of
 * it overlaps any majority of its successor. At most one home is new.
 *
 * @param seats 5 names; 3 in a cluster of 3 or 4, but 4 where 4 are left of a larger one; fewer
 *     only while the cluster is smaller than 3; one more while a seat changes hands. Each is a
 *     member of the view
 * @param since the number of the view that last changed the seats or their order
 * @param taken for each seat, the number of the view that gave it to that name
 * @param formerSize how many seats it had before its last step, less one that it had dismissed
 * @param dismissesLast whether its last seat is about to be dropped, and so counts for no commit of
 *     a log
 * @param formerHomes its homes from before one was replaced for its silence, until they are all
 *     homes again. Otherwise it is empty. These need not be members
 */
public record Group(
    List<String> seats,
    long since,
    List<Long> taken,
    int formerSize,
    boolean dismissesLast,
    List<String> formerHomes) {
  /** How many nodes keep a copy of a shard's state. */
  public static final int HOMES = 3;

  /** How many seats a group has in a cluster of at least so many nodes. */
  public static final int SEATS = 5;

  /** Makes the seats immutable. */
  public Group {
    seats = List.copyOf(seats);
    taken = List.copyOf(taken);
    formerHomes = List.copyOf(formerHomes);
  }

  /** A group whose seats were all given in one view. */
  public Group(List<String> seats, long since) {
    this(seats, since, Collections.nCopies(seats.size(), since), seats.size(), false, List.of());
  }

  /** The group once the view of that number has given it these seats. */
  public Group step(List<String> next, long number) {
    List<Long> given =
        next.stream().map(seats::indexOf).map(at -> at < 0 ? number : taken.get(at)).toList();
    boolean dropsDismissed = dismissesLast && next.equals(seats.subList(0, seats.size() - 1));
    return new Group(
        next, number, given, dropsDismissed ? next.size() : seats.size(), false, formerHomes);
  }

  /** A copy whose last seat is about to be dropped. */
  public Group dismissingLast() {
    return new Group(seats, since, taken, formerSize, true, formerHomes);
  }

  /** A copy with those former homes, or with none if all of them are homes. */
  public Group remembering(List<String> former) {
    List<String> kept = homes().containsAll(former) ? List.of() : former;
    return new Group(seats, since, taken, formerSize, dismissesLast, kept);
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
