package dev.troupe.tidewire.load;

import dev.troupe.cluster.view.View;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Impact;
import dev.troupe.tidewire.workload.Workload;
import java.util.List;

/** Which deaths a room or a user's presence meets through its replicas. Only a node knows those. */
record Replicas(Stage stage) {
  // A post that is due so many seconds from a kill, which may come a little late, can meet it.
  private static final double BEFORE = 1;
  private static final double AFTER = 4;

  /**
   * Whether two of a durable room's seats fell silent at about that time. A commit may then wait 3
   * s for them, in case they have only paused, since the others may be in too few zones.
   */
  boolean hasTwoSilentSeats(int room, double time) {
    if (!stage.workload().hasDurablePosts()
        || !(stage.access() instanceof Access.InProcess)
        || !(stage.node().cluster().view().orElse(null) instanceof View view)) {
      return false;
    }
    List<String> seats = view.group(view.shardOf("room/" + Ids.room(room))).seats();
    return areTwoSilent(stage.workload(), seats, time);
  }

  /** Whether all homes of a user's presence are dead or starting, so that none can tell of it. */
  boolean lacksAllHomes(int user, double time) {
    List<String> homes = stage.node().state().homes("online/" + Ids.user(user));
    return areAllDown(stage.workload(), homes, time);
  }

  static boolean areTwoSilent(Workload workload, List<String> seats, double time) {
    return workload.events(Event.Kill.class).stream()
            .filter(
                kill -> kill.silent() && time >= kill.at() - BEFORE && time <= kill.at() + AFTER)
            .flatMap(kill -> kill.nodes().stream())
            .filter(node -> seats.contains(Ids.node(node)))
            .count()
        >= 2;
  }

  static boolean areAllDown(Workload workload, List<String> homes, double time) {
    return !homes.isEmpty()
        && workload.events(Event.Kill.class).stream()
            .filter(kill -> time >= kill.at())
            .filter(kill -> kill.restartAfter().isEmpty() || time < Impact.feltUntil(kill))
            .flatMap(kill -> kill.nodes().stream().map(Ids::node))
            .toList()
            .containsAll(homes);
  }
}
