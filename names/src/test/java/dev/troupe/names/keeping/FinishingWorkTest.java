package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N94 to N98. A healthy process on n1 is drained with more work than fits its stop timeout. */
class FinishingWorkTest {
  /** How a job is done. But for the first two, one is done at a time and the others postponed. */
  enum Way {
    IN_THE_HANDLER,
    IN_PARALLEL,
    IN_TURN,
    ANSWER_BY_NAME,
    ANSWER_OFFERED,
    ANSWER_TRACKED,
    ASKED_BACK
  }

  sealed interface Mail {}

  record Job(int number, Way way, long millis) implements Mail {}

  record Result(int number) implements Mail {}

  record Query(Pid<Boolean> reply) implements Mail {}

  record Order(Job job, Optional<Pid<Boolean>> reply) {}

  private final List<Integer> begun = new ArrayList<>();
  private final List<Integer> done = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            node.cluster().register(Mail.class, Order.class);
            node.names().keepAlive("clerk", _ -> new Clerk());
          });
  private final Pid<Order> callee = cluster.node(2).processes().spawn(this::serve);
  private final Pid<Mail> first = cluster.await(clerk(0).start(Placement.on("n1")));
  private final CompletableFuture<Reason> down = cluster.node(0).processes().whenDown(first);
  private long hookMillis;
  private long saveMillis;
  private int sent;

  @ParameterizedTest
  @CsvSource({"600, 100, 0", "8, 8000, 0", "290, 100, 8000"})
  void aLongBacklogIsWorkedOff(int jobs, long millis, long hook) {
    hookMillis = hook;
    send(jobs, Way.IN_THE_HANDLER, millis, 0);

    drainAndExpectAllDone();
  }

  @ParameterizedTest
  @CsvSource({
    "IN_THE_HANDLER, 100, 100, 80",
    "IN_TURN, 100, 100, 80",
    "IN_TURN, 2, 8000, 6000",
    "IN_PARALLEL, 1, 8000, 500"
  })
  void sendersDoNotKeepABusyProcessFromCatchingUp(Way way, int jobs, long millis, long gap) {
    send(jobs, way, millis, 0);
    send((int) (100_000 / gap), way, millis, gap);

    drainAndExpectAllDone();
  }

  @ParameterizedTest
  @CsvSource({"600, 100", "8, 8000", "2, 25000"})
  void postponedWorkIsFinishedHoweverSlowly(int jobs, long millis) {
    send(jobs, Way.IN_TURN, millis, 0);

    drainAndExpectAllDone();
  }

  @ParameterizedTest
  @CsvSource({"10, 0, 0", "200, 0, 0", "10, 100, 300", "10, 2000, 25"})
  void workThatNeedsAnswersByNameIsFinished(long millis, int later, long gap) {
    send(100, Way.ANSWER_BY_NAME, millis, 0);
    send(later, Way.ANSWER_BY_NAME, millis, gap);

    drainAndExpectAllDone();
  }

  @ParameterizedTest
  @CsvSource({"ASKED_BACK", "ANSWER_OFFERED", "ANSWER_TRACKED"})
  void soIsWorkWhoseCalleeAsksBackOrOffersOrTracks(Way way) {
    send(100, way, 10, 0);
    send(2000, way, 10, 25);

    drainAndExpectAllDone();
  }

  /** Without the move it would be idle for a quarter of the time. */
  @Test
  void soIsWorkWithSlowAnswersBesideAStreamOfJobs() {
    send(10, Way.ANSWER_BY_NAME, 1000, 0);
    send(150, Way.ANSWER_BY_NAME, 1000, 1300);

    drainAndExpectAllDone();
  }

  @Test
  void soIsWorkThatSavesEachAnswer() {
    saveMillis = 100;
    send(100, Way.ANSWER_BY_NAME, 10, 0);
    cluster.simulation().runFor(ofMillis(50));
    var _ = cluster.node(1).drain();
    cluster.simulation().runUntil(ofMinutes(6), down::isDone);

    assertThat(down).as("with %d done", done.size()).isCompletedWithValue(Kept.MOVED);
  }

  @Test
  void workThatNeedsAnswersAndOnlyGrowsEarnsNoTime() {
    send(5, Way.ANSWER_BY_NAME, 200, 0);
    send(400, Way.ANSWER_BY_NAME, 200, 100);
    cluster.simulation().runFor(ofMillis(50));
    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(35));

    assertThat(down).isCompletedWithValue(Kept.UNFINISHED);
  }

  @Test
  void workThatShrinksHasAllTheTimeThatItNeeds() {
    send(400, Way.IN_TURN, 1000, 0);
    cluster.simulation().runFor(ofMillis(50));
    var _ = cluster.node(1).drain();
    cluster.simulation().runUntil(ofMinutes(8), down::isDone);

    assertThat(down).isCompletedWithValue(Kept.MOVED);
    assertThat(done).hasSize(400);
  }

  @Test
  void otherWorkDoesNotEarnMuchForACallbackThatNeverEnds() {
    send(1, Way.IN_PARALLEL, 3_600_000, 0);
    cluster.simulation().runFor(ofMillis(50));
    var _ = cluster.node(1).drain();
    for (int second = 0; second < 55; second++) {
      first.send(new Job(-1, Way.IN_PARALLEL, 1));
      cluster.simulation().runFor(ofSeconds(1));
    }

    assertThat(down).isCompletedWithValue(Kept.UNFINISHED);
  }

  @Test
  void stepsEarnNothingOnceTheNodeIsClosing() {
    send(600, Way.IN_TURN, 1000, 0);
    cluster.simulation().runFor(ofMillis(50));
    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(60));
    assertThat(down).isNotDone();

    var stopped = cluster.node(1).stopKeptProcesses();
    cluster.simulation().runFor(ofSeconds(31));

    assertThat(down).isCompletedWithValue(Kept.UNFINISHED);
    cluster.await(stopped);
  }

  @Test
  @KnownBug("N97")
  void workThatNeedsAnswersAndGrowsForAWhileIsFinished() {
    send(5, Way.ANSWER_BY_NAME, 200, 0);
    send(400, Way.ANSWER_BY_NAME, 200, 100);

    drainAndExpectAllDone();
  }

  @Test
  void itsJobsAreAllDoneAlthoughItIsCutShort() {
    send(5, Way.ANSWER_BY_NAME, 200, 0);
    send(400, Way.ANSWER_BY_NAME, 200, 100);
    cluster.simulation().runFor(ofMillis(50));

    cluster.await(cluster.node(1).drain());
    cluster.simulation().runFor(ofMinutes(2));

    assertThat(begun).isEqualTo(IntStream.range(0, sent).boxed().toList());
    assertThat(done).containsExactlyInAnyOrderElementsOf(begun);
  }

  @Test
  void aBacklogOutlivesTheCloseOfItsNode() {
    send(100, Way.IN_THE_HANDLER, 1000, 0);
    cluster.simulation().runFor(ofMillis(50));
    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(60));

    cluster.await(cluster.node(1).stopKeptProcesses());
    cluster.simulation().runFor(ofMinutes(2));

    assertThat(done.size()).as("jobs done").isEqualTo(sent);
  }

  private void drainAndExpectAllDone() {
    cluster.simulation().runFor(ofMillis(50));
    var drained = cluster.node(1).drain();

    assertThat(cluster.await(down))
        .as("with %d of %d done", done.size(), sent)
        .isEqualTo(Kept.MOVED);
    cluster.await(drained);
    cluster.simulation().runUntil(ofMinutes(3), () -> done.size() >= sent);
    assertThat(begun).isEqualTo(IntStream.range(0, sent).boxed().toList());
    assertThat(done).containsExactlyInAnyOrderElementsOf(begun);
  }

  private void send(int jobs, Way way, long millis, long gap) {
    int from = sent;
    sent += jobs;
    var _ =
        cluster.spawn(
            0,
            self -> {
              for (int number = from; number < from + jobs; number++) {
                if (gap > 0) {
                  self.processes().sleep(ofMillis(gap));
                }
                clerk(0).send(new Job(number, way, millis));
              }
              self.processes().sleep(ofMinutes(10));
            });
  }

  private Kept<Mail> clerk(int node) {
    return cluster.node(node).kept("clerk", "a");
  }

  private void serve(Context<Order> self, Order order) {
    self.processes().sleep(ofMillis(order.job().millis()));
    var result = new Result(order.job().number());
    switch (order.job().way()) {
      case ANSWER_OFFERED -> {
        while (!clerk(2).offer(result)) {
          self.processes().sleep(ofMillis(10));
        }
      }
      case ANSWER_TRACKED -> {
        var _ = clerk(2).sendTracked(result);
      }
      case ASKED_BACK ->
          self.<Mail, Boolean>ask(
              clerk(2), Query::new, ofSeconds(60), _ -> order.reply().orElseThrow().send(true));
      default -> clerk(2).send(result);
    }
  }

  private final class Clerk implements Behavior<Mail> {
    private boolean busy;

    @Override
    public void onMessage(Context<Mail> self, Mail mail) {
      switch (mail) {
        case Query(var reply) -> reply.send(true);
        case Result(int number) when saveMillis > 0 ->
            self.onComplete(Delay.of(self, saveMillis), _ -> end(self, number));
        case Result(int number) -> end(self, number);
        case Job _ when busy -> self.postpone();
        case Job job -> begin(self, job);
      }
    }

    @Override
    public void onStop(Context<Mail> self, Reason reason) {
      if (hookMillis > 0) {
        self.processes().sleep(ofMillis(hookMillis));
      }
    }

    private void begin(Context<Mail> self, Job job) {
      begun.add(job.number());
      busy = job.way() != Way.IN_PARALLEL;
      switch (job.way()) {
        case IN_THE_HANDLER -> {
          self.processes().sleep(ofMillis(job.millis()));
          end(self, job.number());
        }
        case IN_PARALLEL, IN_TURN ->
            self.onComplete(Delay.of(self, job.millis()), _ -> end(self, job.number()));
        case ASKED_BACK ->
            self.<Order, Boolean>ask(
                callee,
                reply -> new Order(job, Optional.of(reply)),
                ofSeconds(60),
                _ -> end(self, job.number()));
        default -> callee.send(new Order(job, Optional.empty()));
      }
    }

    private void end(Context<Mail> self, int number) {
      done.add(number);
      busy = false;
      self.become(this);
    }
  }
}
