package dev.troupe.cluster.view;

import java.util.List;

/**
 * The replacing of a seat whose node is gone. That <em>leaver</em> stops voting at once, so the
 * group never needs more votes than before. It stays in the group for what its disk may have, until
 * the homes have copied everything.
 *
 * <p>Logs count the <em>heir</em> from the start, since it votes only once it has merged. Leases
 * cannot be merged, so for names it gets its seat one step later.
 *
 * @param places the group's nodes, with the homes first and the leaver last
 * @param since the number of the view that gave them those places
 */
public record Vacancy(List<String> places, long since) {
  /** Makes the places immutable. */
  public Vacancy {
    places = List.copyOf(places);
  }
}
