package dev.troupe.tidewire.load;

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
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** All that one process's clients do during a run. */
final class Traffic {
  /** Sign-ins are timed in every run, so a node has at least so many a second. */
  private static final double LEAST_SESSION_CHURN = 5;

  /** How often a second one of a node's clients asks for the members of a room. */
  private static final double LISTINGS = 2;

  private final Stage stage;
  private final Workload workload;
  private final Crowd crowd;
  private final Cohort residents;
  private final Popularity popularity;
  private final Map<Integer, Cohort> displaced = new LinkedHashMap<>();

  /** Works out the residents' shares, so that nothing is left for later. */
  Traffic(Stage stage, boolean isFounder) {
    this.stage = stage;
    this.workload = stage.workload();
    popularity = new Popularity(stage.world());
    crowd = new Crowd(stage, new SlowReceivers(stage, popularity));
    World world = stage.world();
    residents =
        new Cohort(crowd, popularity, 0, user -> isFounder && world.home(user) == stage.index());
  }

  /** Works out the shares of the clients that will come from other nodes. */
  void expect(Moves moves) {
    moves
        .inbound()
        .forEach(
            move ->
                displaced.put(
                    move,
                    new Cohort(crowd, popularity, move + 1, user -> moves.brings(move, user))));
    displaced.values().removeIf(cohort -> cohort.users().length == 0);
  }

  Crowd crowd() {
    return crowd;
  }

  Cohort residents() {
    return residents;
  }

  /** Starts all that the residents do from that time on. */
  void start(double from, BooleanSupplier isDraining) {
    start(residents, from);
    startSessionChurn(from, isDraining);
    for (int i = 0; i < workload.events().size(); i++) {
      if (workload.events().get(i) instanceof Event.Crash crash) {
        startCrashes(crash, i, from);
      }
    }
  }

  /** Starts all that the {@linkplain #expect expected} clients do, once they have come. */
  void startDisplaced(double from, Moves moves) {
    displaced.forEach(
        (move, cohort) -> start(cohort, Math.max(from, moves.expect(move, cohort.users()))));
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

  private void startSessionChurn(double from, BooleanSupplier isDraining) {
    RandomGenerator random = stage.random(Draw.SESSION_CHURN, 0);
    double rate = Math.max(LEAST_SESSION_CHURN, workload.sessionChurn());
    Runnable reconnect =
        () -> {
          Recorder old = crowd.anySession(random);
          if (old != null && !isDraining.getAsBoolean()) {
            crowd.reconnect(old);
          }
        };
    repeat("session churn", random, rate, from, workload.duration(), reconnect);
  }

  private void startCrashes(Event.Crash crash, int number, double now) {
    RandomGenerator random = stage.random(Draw.CRASHES, number);
    repeat(
        "crashes",
        random,
        crash.perNode(),
        Math.max(now, crash.at()),
        Math.min(workload.duration(), crash.until()),
        new Crashes(crowd, crash.role(), random)::crashOne);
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
