package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ALL;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ONE;
import static dev.troupe.process.supervision.Strategy.REST_FOR_ONE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildResult.Plain;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a supervisor restarts, when, and when it gives up. */
class RestartsTest extends SupervisorFixture {
  RestartsTest(Testbed testbed) {
    super(testbed);
  }

  @ParameterizedTest
  @CsvSource({
    "ONE_FOR_ONE, +b",
    "REST_FOR_ONE, -d -c +b +c +d",
    "ONE_FOR_ALL, -d -c -a +a +b +c +d"
  })
  void s29_theStrategyDecidesWhoIsRestarted(Strategy strategy, String expected) {
    start(tree(strategy, "a", "b", "c", "d"));
    workers.crash("b");
    assertThat(workers.log()).isEqualTo(expected);
    parent.expectNothing();
  }

  @ParameterizedTest
  @EnumSource
  void s30_theRestartTypeDecidesWhichDeathsCount(Restart restart) {
    for (Reason reason :
        List.of(Reason.NORMAL, Reason.SHUTDOWN, new Reason.Shutdown("done"), BOOM)) {
      Supervisor supervisor =
          start(SupervisorSpec.of("tree", ONE_FOR_ONE, workers.child("a", restart)));
      workers.end("a", reason);
      assertThat(states(supervisor))
          .isEqualTo(
              switch (restart) {
                case PERMANENT -> List.of("a:RUNNING");
                case TRANSIENT -> List.of(reason == BOOM ? "a:RUNNING" : "a:STOPPED");
                case TEMPORARY -> List.of();
              });
    }
  }

  @Test
  void s30_aTemporaryBystanderIsStoppedAndForgotten() {
    Supervisor supervisor =
        start(
            SupervisorSpec.of(
                "tree", ONE_FOR_ALL, workers.child("a"), workers.child("b", Restart.TEMPORARY)));
    workers.crash("a");
    assertThat(workers.log()).isEqualTo("-b +a");
    assertThat(states(supervisor)).containsExactly("a:RUNNING");
  }

  @Test
  void s31_aDeathThatNeedsNoRestartDisturbsNobodyAndCostsNothing() {
    start(
        SupervisorSpec.of(
                "tree",
                ONE_FOR_ALL,
                workers.child("a", Restart.TRANSIENT),
                workers.child("b", Restart.TEMPORARY),
                workers.child("c"))
            .withLimit(new RestartLimit(0, SECOND)));
    workers.end("a", Reason.NORMAL);
    workers.crash("b");
    assertThat(workers.log()).isEmpty();
    parent.expectNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void s32_theLimitIsSharedAndOneMoreRestartEndsTheSupervisor(int restarts) {
    Supervisor supervisor =
        start(tree(ONE_FOR_ONE, "a", "b", "c").withLimit(new RestartLimit(restarts, ofSeconds(5))));
    for (int restart = 0; restart < restarts; restart++) {
      String id = restart % 2 == 0 ? "a" : "c";
      workers.crash(id);
      assertThat(workers.log()).isEqualTo("+" + id);
    }
    parent.expectNothing();

    workers.crash("b");
    assertThat(workers.log()).isEqualTo("-c -a");
    assertThat(expectGaveUp(supervisor.pid())).contains("'tree'", "'b'", "boom");
  }

  @Test
  void s32_aGroupRestartCountsOnceEvenIfASiblingDiesDuringIt() {
    start(tree(ONE_FOR_ALL, "a", "b", "c"));
    workers.stopSlowly("c", SECOND);
    workers.crash("a");
    workers.crash("b");
    testbed.advance(SECOND);
    assertThat(workers.log()).isEqualTo("-c +a +b +c");
    parent.expectNothing();
  }

  @Test
  void s33_theWindowSlides() {
    Supervisor supervisor =
        start(tree(ONE_FOR_ONE, "a").withLimit(new RestartLimit(2, ofSeconds(5))));
    for (int restart = 0; restart < 10; restart++) {
      testbed.advance(ofMillis(2_501));
      workers.crash("a");
      assertThat(workers.log()).isEqualTo("+a");
    }
    testbed.advance(ofMillis(2_499));
    workers.crash("a");
    expectGaveUp(supervisor.pid());
  }

  @Test
  void s33_aBackoffDoublesUpToItsMaximumAndStartsOverAfterAGoodRun() {
    Supervisor supervisor =
        start(
            tree(ONE_FOR_ONE, "a")
                .withLimit(GENEROUS)
                .withBackoff(new Backoff(SECOND, ofSeconds(4), 0)));
    for (int seconds : new int[] {1, 2, 4, 4}) {
      expectRestartAfter(supervisor, ofSeconds(seconds));
    }
    testbed.advance(ofSeconds(4));
    expectRestartAfter(supervisor, SECOND);
  }

  private void expectRestartAfter(Supervisor supervisor, Duration delay) {
    workers.crash("a");
    testbed.advance(delay.minusMillis(1));
    assertThat(states(supervisor)).containsExactly("a:RESTARTING");
    testbed.advance(ofMillis(1));
    assertThat(workers.log()).isEqualTo("+a");
  }

  @Test
  void s33_anEarlierChildThatFailsDuringABackoffTakesTheWaitingOnesWithIt() {
    Supervisor supervisor =
        start(
            tree(REST_FOR_ONE, "a", "b", "c")
                .withLimit(GENEROUS)
                .withBackoff(new Backoff(SECOND, SECOND, 0)));
    workers.crash("b");
    testbed.advance(ofMillis(500));
    workers.crash("a");
    assertThat(testbed.await(supervisor.addChild(workers.child("d")))).isEqualTo(Plain.RESTARTING);
    testbed.advance(ofMillis(999));
    assertThat(workers.log()).isEqualTo("-c");
    testbed.advance(ofMillis(1));
    assertThat(workers.log()).isEqualTo("+a +b +c");
  }

  @Test
  void s34_aFailedRestartIsRetriedAndEachAttemptCounts() {
    Supervisor supervisor =
        start(tree(ONE_FOR_ONE, "a").withLimit(new RestartLimit(3, ofSeconds(5))));
    workers.refuseStarts("a", BOOM);
    workers.crash("a");
    assertThat(workers.log()).isEqualTo("!a !a !a");
    expectGaveUp(supervisor.pid());
  }

  @ParameterizedTest
  @CsvSource({"REST_FOR_ONE, -c -b +a !b, +b +c", "ONE_FOR_ALL, -c -b +a !b -a, +a +b +c"})
  void s34_aSiblingThatFailsToRestartIsTreatedAsHavingCrashed(
      Strategy strategy, String first, String second) {
    start(
        tree(strategy, "a", "b", "c")
            .withLimit(GENEROUS)
            .withBackoff(new Backoff(SECOND, SECOND, 0)));
    workers.refuseStarts("b", BOOM);
    workers.crash("a");
    testbed.advance(SECOND);
    assertThat(workers.log()).isEqualTo(first);
    workers.allowStarts("b");
    testbed.advance(SECOND);
    assertThat(workers.log()).isEqualTo(second);
  }

  @Test
  void s35_escalationRestartsTheSubtreeWithoutTheChildrenAddedToIt() {
    start(
        SupervisorSpec.of(
            "top", ONE_FOR_ONE, ChildSpec.supervisor(tree(ONE_FOR_ONE, "a").asRegistered())));
    testbed.await(subtree().addChild(workers.child("extra")));
    workers.crash("a");
    workers.crash("a");
    assertThat(workers.log()).isEqualTo("+extra +a -extra +a");
    assertThat(states(subtree())).containsExactly("a:RUNNING");
    parent.expectNothing();
  }

  private Supervisor subtree() {
    return Supervisor.find(testbed.processes(), "tree").orElseThrow();
  }

  @Test
  void s35_aTransientSupervisorThatGivesUpIsNotRestarted() {
    Supervisor top =
        start(
            SupervisorSpec.of(
                "top",
                ONE_FOR_ONE,
                ChildSpec.supervisor(tree(ONE_FOR_ONE, "a")).withRestart(Restart.TRANSIENT)));
    workers.crash("a");
    workers.crash("a");
    assertThat(states(top)).containsExactly("tree:STOPPED");
  }

  /** R753. */
  @Test
  void aTransientChildThatDiesOfASupervisorsGivingUpIsRestarted() {
    Script<String> owner =
        self -> {
          Supervisor.startLinked(self, tree(ONE_FOR_ONE, "a"));
          self.processes().sleep(Duration.ofDays(1));
        };
    Supervisor top =
        start(
            SupervisorSpec.of(
                "top",
                ONE_FOR_ONE,
                ChildSpec.worker("owner", () -> owner).withRestart(Restart.TRANSIENT)));
    workers.crash("a");
    workers.crash("a");
    assertThat(states(top)).containsExactly("owner:RUNNING");
  }

  @Test
  void s35_aRootThatGivesUpReportsTheFirstCause() {
    var failure = new CompletableFuture<Reason>();
    var top = SupervisorSpec.of("top", ONE_FOR_ONE, ChildSpec.supervisor(tree(ONE_FOR_ONE, "a")));
    Supervisor.startRoot(testbed.processes(), top, failure::complete);
    for (int crash = 0; crash < 4; crash++) {
      assertThat(failure).isNotDone();
      workers.crash("a");
    }
    assertThat(testbed.await(failure).toString()).contains("'top'", "'tree'", "'a'", "boom");
    assertThat(workers.log()).isEqualTo("+a +a +a +a");
  }

  @Test
  void aChildWhoseStarterForgotTheLinkIsSupervisedAllTheSame() {
    start(
        SupervisorSpec.of(
            "tree", ONE_FOR_ONE, ChildSpec.of("a", _ -> testbed.start(workers.behavior("a")))));
    workers.crash("a");
    assertThat(workers.log()).isEqualTo("+a");
  }

  @Test
  void aLimitMayBeForAllTime() {
    Duration forever = ChronoUnit.FOREVER.getDuration();
    Supervisor supervisor =
        start(
            tree(ONE_FOR_ONE, "a")
                .withLimit(new RestartLimit(1, forever))
                .withBackoff(Backoff.between(SECOND, forever)));
    workers.crash("a");
    testbed.advance(Duration.ofDays(1_000));
    workers.crash("a");
    expectGaveUp(supervisor.pid());
  }
}
