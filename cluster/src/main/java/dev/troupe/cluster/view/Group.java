package dev.troupe.cluster.view;

import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The nodes that answer for one shard. A seat belongs to a node's name, so it outlives a restart.
 *
 * <p>From one view to the next a group gains one seat or loses one, never both, so any majority of
 * it overlaps any majority of its successor. At most one home is new.
 *
 * @param seats the names that vote: 5; 3 in a cluster of 3 or 4, but 4 where 4 are left of a larger
 *     one; fewer only while the cluster is smaller than 3; one more or less while a seat changes
 *     hands. Each is a member of the view
 * @param since the number of the view that last changed the seats or their order
 * @param taken for each of its {@link #places}, the number of the view that gave it to that name
 * @param formerSize how many seats it had before its last step, less one that it had dismissed
 * @param dismissesLast whether its last seat is about to be dropped, and so counts for no commit of
 *     a log
 * @param formerHomes its homes from before one was replaced for its silence, until they are all
 *     homes again. Otherwise it is empty. These need not be members
 * @param vacancy present while a seat whose node is gone is being replaced
 */
public record Group(
    List<String> seats,
    long since,
    List<Long> taken,
    int formerSize,
    boolean dismissesLast,
    List<String> formerHomes,
    Optional<Vacancy> vacancy) {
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
    this(
        seats,
        since,
        Collections.nCopies(seats.size(), since),
        seats.size(),
        false,
        List.of(),
        Optional.empty());
  }

  /**
   * The group once the view of that number has given it these seats. A leaver among them has missed
   * commits, and so takes its seat anew.
   */
  public Group step(List<String> next, long number) {
    List<Long> given =
        next.stream()
            .map(name -> seats.contains(name) ? taken.get(places().indexOf(name)) : number)
            .toList();
    boolean dropsDismissed = dismissesLast && next.equals(seats.subList(0, seats.size() - 1));
    int former = dropsDismissed ? next.size() : seats.size();
    return new Group(next, number, given, former, false, formerHomes, Optional.empty());
  }

  /** A copy whose last seat is about to be dropped. */
  public Group dismissingLast() {
    return new Group(seats, since, taken, formerSize, true, formerHomes, vacancy);
  }

  /** A copy whose last seat is a leaver, and in which a seat that is new is its heir. */
  public Group withLeaver() {
    List<String> voting =
        seats.subList(0, seats.size() - 1).stream()
            .filter(name -> taken.get(seats.indexOf(name)) < since)
            .toList();
    var begun = Optional.of(new Vacancy(seats, since));
    return new Group(voting, since, taken, formerSize, false, formerHomes, begun);
  }

  /** Whether the heir of a {@link Vacancy} has yet to get its seat. */
  public boolean awaitsHeir() {
    return places().size() > seats.size() + 1;
  }

  /** The group once the view of that number has given the heir its seat. */
  public Group seatingHeir(long number) {
    List<String> voting = places().subList(0, places().size() - 1);
    return new Group(voting, number, taken, formerSize, false, formerHomes, vacancy);
  }

  /** A copy with those former homes, or with none if all of them are homes. */
  public Group remembering(List<String> former) {
    List<String> kept = homes().containsAll(former) ? List.of() : former;
    return new Group(seats, since, taken, formerSize, dismissesLast, kept, vacancy);
  }

  /** The nodes that may have its data: its seats, and those of a {@link Vacancy}. */
  public List<String> places() {
    return vacancy.isPresent() ? vacancy.get().places() : seats;
  }

  /** The number of the view that last changed its places. */
  public long placedIn() {
    return vacancy.isPresent() ? vacancy.get().since() : since;
  }

  /** The nodes that store the shard's state. */
  public List<String> homes() {
    List<String> places = places();
    return places.subList(0, Math.min(HOMES, places.size()));
  }

  /** The least number of seats of which any two sets overlap. */
  public int majority() {
    return seats.size() / 2 + 1;
  }
}
