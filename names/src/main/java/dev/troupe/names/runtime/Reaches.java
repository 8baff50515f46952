package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.keeping.Seeker;
import dev.troupe.names.keeping.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lets all who wait to {@linkplain dev.troupe.names.Kept#reach reach} one process share a search.
 * It belongs to the protocol's thread, and the desk bounds the number who wait.
 */
final class Reaches {
  private record Search(String name, Urgency urgency) {}

  /** While it {@code hasLeft}, it is no reason to start the process. */
  record Waiter(BooleanSupplier hasLeft, Consumer<Sighting> then) {}

  private final Seeker seeker;

  /** For each search that is under way, those who have come since it was made. */
  private final Map<Search, List<Waiter>> latecomers = new HashMap<>();

  Reaches(Seeker seeker) {
    this.seeker = seeker;
  }

  /** See {@link Seeker#reach}. */
  void add(String name, Placement placement, Urgency urgency, Waiter waiter) {
    var search = new Search(name, urgency);
    List<Waiter> others = latecomers.get(search);
    if (others == null) {
      begin(search, placement, List.of(waiter));
    } else {
      others.add(waiter);
    }
  }

  /** A failure may be older than a latecomer's request, so those get a search of their own. */
  private void begin(Search search, Placement placement, List<Waiter> waiters) {
    List<Waiter> later = new ArrayList<>(0);
    latecomers.put(search, later);
    seeker.reach(
        search.name(),
        placement,
        search.urgency(),
        () -> haveLeft(waiters) && haveLeft(later),
        sighting -> {
          latecomers.remove(search);
          waiters.forEach(waiter -> waiter.then().accept(sighting));
          if (sighting instanceof Sighting.Found) {
            later.forEach(waiter -> waiter.then().accept(sighting));
          } else if (!later.isEmpty()) {
            begin(search, placement, later);
          }
        });
  }

  private static boolean haveLeft(List<Waiter> waiters) {
    return waiters.stream().allMatch(waiter -> waiter.hasLeft().getAsBoolean());
  }
}
