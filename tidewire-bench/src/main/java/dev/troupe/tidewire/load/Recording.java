package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Samples one process's clients during a run, and waits for their last delivery at its end. */
final class Recording {
  static final Duration SETTLE_PATIENCE = Duration.ofSeconds(30);
  static final Duration TO_PASS_A_BARRIER = SETTLE_PATIENCE.plusSeconds(1);

  /** A client or a post may have been on its way here. A sign-in may take no longer. */
  private static final Duration FOR_LATECOMERS = Duration.ofSeconds(5);

  private static final Duration LAST_TURNS = Duration.ofMillis(200);

  /** Within this time a fault has been signalled, and a request answered if it ever will be. */
  private static final double AFTERMATH = 6;

  private static final int ENOUGH_LISTINGS = 20;

  private final Stage stage;
  private final Workload workload;
  private final Crowd crowd;
  private final Sampler sampler;
  private final Crew sampling = new Crew();

  Recording(Stage stage, Crowd crowd, Sampler sampler) {
    this.stage = stage;
    this.workload = stage.workload();
    this.crowd = crowd;
    this.sampler = sampler;
  }

  void start(double from) {
    sampling.start("sampler", () -> sampler.run(from));
    sampling.start("open posts", crowd.posts()::sweep);
    sampling.start("old connections", crowd::closeLingering);
  }

  /**
   * Waits until the run is over for all, and returns what was wrong here in the end.
   *
   * @param others more threads whose failure is a violation
   */
  List<String> finish(Barrier barrier, List<Crew> others) throws InterruptedException {
    stage.clock().sleepUntil(workload.duration());
    for (Event.Fault fault : workload.events(Event.Fault.class)) {
      stage.clock().sleepUntil(fault.until() + AFTERMATH);
    }
    boolean hasSettled = RunClock.await(this::isSettled, SETTLE_PATIENCE);
    // Another node may still have been posting, and none may go while another is still watching.
    barrier.tryPass("settled");
    if (hasSettled && !crowd.whereabouts().isEmpty()) {
      RunClock.await(this::isSettled, FOR_LATECOMERS);
    }
    RunClock.await(sampler::isQuiet, SETTLE_PATIENCE);
    stage.crew().finish();
    List<String> violations = violations(others);
    stop();
    barrier.tryPass("recorded");
    return violations;
  }

  /** Stops the load, and enters all that is open in the ledger. */
  void stop() throws InterruptedException {
    stage.crew().stop();
    crowd.stopRecording();
    Thread.sleep(LAST_TURNS);
    sampling.stop();
    RunClock.await(sampling::isDone, SETTLE_PATIENCE);
    crowd.finish();
    stage.ledger().flush();
  }

  List<String> failures(List<Crew> others) {
    return Stream.concat(Stream.of(stage.crew(), sampling), others.stream())
        .flatMap(crew -> crew.failures().stream())
        .toList();
  }

  private boolean isSettled() {
    return stage.crew().isDone()
        && crowd.isSettled()
        && crowd.posts().isEmpty()
        && (crowd.requests().areAllAnswered()
            || stage.clock().seconds() > workload.duration() + AFTERMATH)
        && sampler.isQuiet()
        && crowd.misinformed().findAny().isEmpty();
  }

  private List<String> violations(List<Crew> others) {
    List<String> violations = new ArrayList<>(failures(others));
    long outside = crowd.all().filter(client -> !client.hasSignedIn()).count();
    if (outside > 0) {
      violations.add(outside + " sessions never signed in");
    }
    if (crowd.requests().listingsInVain() >= ENOUGH_LISTINGS) {
      violations.add("The members of a room were never listed");
    }
    List<Recorder> misinformed = crowd.misinformed().toList();
    if (!misinformed.isEmpty()) {
      Recorder one = misinformed.getFirst();
      int watched = stage.world().watchedBy(one.userNumber()).orElseThrow();
      violations.add(
          "P4: %d watchers of presence are wrong; %s sees %d sessions of user %d, who has %d"
              .formatted(
                  misinformed.size(),
                  one,
                  one.watchedSessions(),
                  watched,
                  stage.world().sessions(watched)));
    }
    return violations;
  }
}
