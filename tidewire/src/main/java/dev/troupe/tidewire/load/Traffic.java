package dev.troupe.tidewire.load;

import dev.troupe.names.Placement;
import dev.troupe.tidewire.workload.Arrivals;
import dev.troupe.tidewire.workload.Draw;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.Share;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** All that this node's clients do during a run, and the events that nodes carry out themselves. */
final class Traffic {
  /** Sign-ins are timed in every run, so a node has at least so many a second. */
  private static final double LEAST_SESSION_CHURN = 5;

  /** How often a second one of a node's clients asks for the members of a room. */
  private static final double LISTINGS = 2;

  private final Stage stage;
  private final Workload workload;
  private final Crowd crowd;
  private final Cohort residents;
  private final Moves moves;
  private final Map<Integer, Cohort> displaced = new LinkedHashMap<>();

  /**
   * Works out the shares of a node that starts at {@code now}, so that nothing is left for later.
   */
  Traffic(Stage stage, double now, boolean isFounder, boolean oneMachine) {
    this.stage = stage;
    this.workload = stage.workload();
    Popularity popularity = new Popularity(stage.world());
    crowd = new Crowd(stage, new SlowReceivers(stage, popularity));
    moves = new Moves(crowd, now, oneMachine);
    World world = stage.world();
    residents =
        new Cohort(crowd, popularity, 0, user -> isFounder && world.home(user) == stage.index());
    moves
        .inbound()
        .forEach(
            move ->
                displaced.put(
                    move,
                    new Cohort(crowd, popularity, move + 1, user -> moves.brings(move, user))));
    displaced.values().removeIf(cohort -> cohort.users().length == 0);
  }

  Moves moves() {
    return moves;
  }

  Crowd crowd() {
    return crowd;
  }

  Cohort residents() {
    return residents;
  }

  /** Starts everything that is due from that time on. */
  void start(double from) {
    moves.start();
    start(residents, from);
    displaced.forEach(
        (move, cohort) -> start(cohort, Math.max(from, moves.expect(move, cohort.users()))));
    startSessionChurn(from);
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

  /** A cohort has its share of a node's rates, so that those of the cluster stay as they were. */
  private void start(Cohort cohort, double from) {
    Share share = cohort.posters().share();
    double part = (double) cohort.users().length / workload.usersPerNode();
    cohort.startPosting(from);
    RandomGenerator members = stage.random(Draw.MEMBERSHIP_CHURN, cohort.number());
    double rate = workload.membershipChurn() * part;
    MembershipChurn churn = new MembershipChurn(crowd, cohort.posters(), rate, members);
    repeat("membership churn", members, rate, from, workload.duration(), churn::step);
    RandomGenerator random = stage.random(Draw.LISTINGS, cohort.number());
    Runnable list =
        () -> {
          int membership = random.nextInt(share.size());
          Recorder member = crowd.sessionOf(share.user(membership), random);
          if (member != null) {
            crowd.requests().listMembers(member, share.room(membership));
          }
        };
    repeat(
        "listings",
        random,
        share.size() == 0 ? 0 : LISTINGS * part,
        from,
        workload.duration(),
        list);
  }

  private void startSessionChurn(double from) {
    RandomGenerator random = stage.random(Draw.SESSION_CHURN, 0);
    double rate = Math.max(LEAST_SESSION_CHURN, workload.sessionChurn());
    Runnable reconnect =
        () -> {
          Recorder old = crowd.anySession(random);
          if (old != null && !moves.isDraining()) {
            crowd.reconnect(old);
          }
        };
    repeat("session churn", random, rate, from, workload.duration(), reconnect);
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
