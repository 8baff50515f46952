package dev.troupe.tidewire.load;

import dev.troupe.names.Placement;
import dev.troupe.tidewire.workload.Arrivals;
import dev.troupe.tidewire.workload.Draw;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.Workload;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** All that this node's clients do during a run, and the events that nodes carry out themselves. */
final class Traffic {
  /** How long clients take to notice that their node is dead. */
  private static final double RECONNECT_AFTER = 3;

  private final Stage stage;
  private final Workload workload;
  private final Crowd crowd;
  private final Cohort residents;
  private final Map<Event.Fault, Cohort> refugees = new LinkedHashMap<>();

  /**
   * Works out the shares of a node that starts at {@code now}, so that nothing is left for later.
   */
  Traffic(Stage stage, double now) {
    this.stage = stage;
    this.workload = stage.workload();
    Popularity popularity = new Popularity(stage.world());
    crowd = new Crowd(stage, new SlowReceivers(stage, popularity));
    Hosting hosting = new Hosting(stage.world());
    int here = stage.index();
    int past = hosting.movesBy(now);
    residents = new Cohort(crowd, popularity, 0, user -> hosting.host(user, past) == here);
    for (int i = past; i < hosting.moves().size(); i++) {
      int move = i;
      Event.Fault fault = hosting.moves().get(move).fault();
      if (fault.nodes().contains(here)) {
        break;
      }
      refugees.put(
          fault,
          new Cohort(
              crowd,
              popularity,
              move + 1,
              user -> hosting.host(user, move + 1) == here && hosting.host(user, move) != here));
    }
  }

  Crowd crowd() {
    return crowd;
  }

  Cohort residents() {
    return residents;
  }

  /** Starts everything that is due from that time on. */
  void start(double from) {
    residents.startPosting(from);
    refugees.forEach(
        (fault, cohort) -> stage.crew().start("refugees", () -> takeIn(fault, cohort)));
    startChurn(from);
    for (int i = 0; i < workload.events().size(); i++) {
      startEvent(workload.events().get(i), i, from);
    }
    IntStream.range(workload.rooms(), stage.world().roomsEver())
        .filter(room -> stage.world().home(room) == stage.index())
        .forEach(room -> stage.crew().start("hot room", () -> placeHotRoom(room)));
    if (!workload.events(Event.Fault.class).isEmpty()) {
      stage.crew().start("probes", () -> new Probes(stage).run(from, workload.duration()));
    }
  }

  private void takeIn(Event.Fault fault, Cohort cohort) throws InterruptedException {
    double at = fault.at() + (fault instanceof Event.Kill ? RECONNECT_AFTER : 0);
    stage.clock().sleepUntil(at);
    cohort.startPosting(at);
    crowd.admit(cohort.users());
  }

  private void startChurn(double from) {
    RandomGenerator sessions = stage.random(Draw.SESSION_CHURN, 0);
    repeat(
        "session churn",
        sessions,
        workload.sessionChurn(),
        from,
        workload.duration(),
        () -> {
          Recorder old = crowd.anySession(sessions);
          if (old != null) {
            crowd.replace(old);
          }
        });
    RandomGenerator members = stage.random(Draw.MEMBERSHIP_CHURN, 0);
    MembershipChurn churn = new MembershipChurn(crowd, residents.posters(), members);
    repeat(
        "membership churn",
        members,
        workload.membershipChurn(),
        from,
        workload.duration(),
        churn::step);
  }

  private void startEvent(Event event, int number, double now) {
    double from = Math.max(now, event.at());
    double until = Math.min(workload.duration(), event.until());
    if (event instanceof Event.Crash crash) {
      RandomGenerator random = stage.random(Draw.CRASHES, number);
      repeat(
          "crashes",
          random,
          crash.perNode(),
          from,
          until,
          new Crashes(crowd, crash.role(), random)::crashOne);
    } else if (event instanceof Event.NameRace race) {
      stage.crew().start("name race", () -> Racer.race(stage, race.names(), from, until));
    }
  }

  private void placeHotRoom(int room) throws InterruptedException {
    stage.clock().sleepUntil(stage.world().hotRoom(room).at() - 1);
    var _ = stage.chat().room(Ids.room(room)).start(Placement.NEAR_CALLER);
  }

  private void repeat(
      String name, RandomGenerator random, double rate, double from, double until, Runnable step) {
    Arrivals arrivals = new Arrivals(random, rate, from, until, List.of());
    stage
        .crew()
        .start(
            name,
            () -> {
              for (double due; (due = arrivals.next()) < until; ) {
                stage.clock().sleepUntil(due);
                step.run();
              }
            });
  }
}
