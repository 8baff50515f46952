package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.keeping.EntityLocator;
import dev.troupe.names.keeping.SearchUrgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lets all who wait to {@linkplain dev.troupe.names.Kept#reach reach} one process share a search.
 * It belongs to the protocol's thread, and the names client bounds the number who wait.
 */
final class Reaches {
  private record Search(String name, SearchUrgency urgency) {}

  /** While it {@code hasLeft}, it is no reason to start the process. */
  record Waiter(BooleanSupplier hasLeft, Consumer<LookupResult> then) {}

  private final EntityLocator locator;

  /** For each search that is under way, those who have come since it was made. */
  private final Map<Search, List<Waiter>> slowStarts = new HashMap<>();

  Reaches(EntityLocator locator) {
    this.locator = locator;
  }

  /** See {@link EntityLocator#reach}. */
  void add(String name, Placement placement, SearchUrgency urgency, Waiter waiter) {
    var search = new Search(name, urgency);
    List<Waiter> others = slowStarts.get(search);
    if (others == null) {
      begin(search, placement, List.of(waiter));
    } else {
      others.add(waiter);
    }
  }

  /** A failure may be older than a slow start's request, so those get a search of their own. */
  private void begin(Search search, Placement placement, List<Waiter> waiters) {
    List<Waiter> later = new ArrayList<>(0);
    slowStarts.put(search, later);
    locator.reach(
        search.name(),
        placement,
        search.urgency(),
        () -> haveLeft(waiters) && haveLeft(later),
        lookupResult -> {
          slowStarts.remove(search);
          waiters.forEach(waiter -> waiter.then().accept(lookupResult));
          if (lookupResult instanceof LookupResult.Found) {
            later.forEach(waiter -> waiter.then().accept(lookupResult));
          } else if (!later.isEmpty()) {
            begin(search, placement, later);
          }
        });
  }

  private static boolean haveLeft(List<Waiter> waiters) {
    return waiters.stream().allMatch(waiter -> waiter.hasLeft().getAsBoolean());
  }
}
