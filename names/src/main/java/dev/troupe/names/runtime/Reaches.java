package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.keeping.Seeker;
import dev.troupe.names.keeping.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets all who wait to {@linkplain dev.troupe.names.Kept#reach reach} one process share a search.
 * It belongs to the protocol's thread, and the desk bounds the number who wait.
 */
final class Reaches {
  private record Search(String name, Urgency urgency) {}

  private final Seeker seeker;

  /** For each search that is under way, those who have come since it was made. */
  private final Map<Search, List<Consumer<Sighting>>> latecomers = new HashMap<>();

  Reaches(Seeker seeker) {
    this.seeker = seeker;
  }

  /** See {@link Seeker#reach}. */
  void add(String name, Placement placement, Urgency urgency, Consumer<Sighting> then) {
    var search = new Search(name, urgency);
    List<Consumer<Sighting>> others = latecomers.get(search);
    if (others == null) {
      begin(search, placement, List.of(then));
    } else {
      others.add(then);
    }
  }

  /** A failure may be older than a latecomer's request, so those get a search of their own. */
  private void begin(Search search, Placement placement, List<Consumer<Sighting>> waiters) {
    List<Consumer<Sighting>> later = new ArrayList<>(0);
    latecomers.put(search, later);
    seeker.reach(
        search.name(),
        placement,
        search.urgency(),
        sighting -> {
          latecomers.remove(search);
          waiters.forEach(waiter -> waiter.accept(sighting));
          if (sighting instanceof Sighting.Found) {
            later.forEach(waiter -> waiter.accept(sighting));
          } else if (!later.isEmpty()) {
            begin(search, placement, later);
          }
        });
  }
}
