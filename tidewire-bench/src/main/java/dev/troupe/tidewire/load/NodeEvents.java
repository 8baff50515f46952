package dev.troupe.tidewire.load;

import dev.troupe.names.Placement;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import java.util.stream.IntStream;

/** What a node does during a run without any client: name races, placing hot rooms, and probes. */
record NodeEvents(Stage stage) {
  /** Starts everything that is due from that time on. */
  void start(double from) {
    Workload workload = stage.workload();
    for (Event.NameRace race : workload.events(Event.NameRace.class)) {
      double until = Math.min(workload.duration(), race.until());
      stage
          .crew()
          .start(
              "name race", () -> Racer.race(stage, race.names(), Math.max(from, race.at()), until));
    }
    IntStream.range(workload.rooms(), stage.world().roomsEver())
        .filter(room -> stage.world().home(room) == stage.index())
        .forEach(room -> stage.crew().start("hot room", () -> placeHotRoom(room)));
    if (!workload.events(Event.Fault.class).isEmpty()) {
      stage.crew().start("probes", () -> new Probes(stage).run(from, workload.duration()));
    }
  }

  private void placeHotRoom(int room) throws InterruptedException {
    stage.clock().sleepUntil(stage.world().hotRoom(room).at() - 1);
    var _ = stage.chat().room(Ids.room(room)).start(Placement.NEAR_CALLER);
  }
}
