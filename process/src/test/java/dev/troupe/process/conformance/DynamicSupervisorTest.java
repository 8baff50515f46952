package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.failure;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildListener;
import dev.troupe.process.supervision.ChildPolicy;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DynamicSupervisorTest extends SupervisorFixture {
  private static final ChildPolicy EAGER = ChildPolicy.DEFAULT.withBackoff(Backoff.NONE);
  private static final ChildPolicy PATIENT =
      ChildPolicy.DEFAULT.withBackoff(new Backoff(SECOND, SECOND, 0));

  private final Probe<String> owner;
  private final DynamicSupervisorSpec<String, Reason> spec;
  private final DynamicSupervisor<String, Reason> supervisor;

  DynamicSupervisorTest(Testbed testbed, Probe<String> owner) {
    super(testbed);
    this.owner = owner;
    this.spec =
        DynamicSupervisorSpec.of("many", workers::behavior)
            .withPolicy(EAGER)
            .withListener(
                new ChildListener<>() {
                  @Override
                  public void onEnded(String key, Reason reason) {
                    owner.pid().send("ended " + key);
                  }

                  @Override
                  public void onGaveUp(String key, Reason reason) {
                    owner.pid().send("gave up " + key);
                  }
                });
    this.supervisor = DynamicSupervisor.of(testbed.processes(), spec);
  }

  private Pid<?> start(DynamicSupervisorSpec<String, Reason> spec, String... keys) {
    Pid<?> pid = parent.get(self -> DynamicSupervisor.startLinked(self, spec));
    Stream.of(keys).map(supervisor::startChild).forEach(testbed::await);
    workers.log();
    return pid;
  }

  private int count() {
    return testbed.await(supervisor.children(0)).count();
  }

  private Reason failureOf(CompletableFuture<?> start) {
    return failure(() -> testbed.await(start));
  }

  @Test
  void childrenAreDismissedOneAfterAnotherAndALatecomerToo() {
    start(spec, "a", "b", "c");

    var dismissed = supervisor.dismiss(Reason.NORMAL, SECOND, ofHours(1));
    testbed.advance(ofMillis(1500));
    assertThat(count()).isEqualTo(1);
    testbed.await(supervisor.startChild("late"));
    assertThat(dismissed).isNotDone();
    testbed.advance(SECOND);

    assertThat(count()).isZero();
    assertThat(dismissed).isDone();
  }

  @Test
  void aDismissalGoesFasterIfItWouldTakeTooLong() {
    start(spec, "a", "b", "c", "d");

    var dismissed = supervisor.dismiss(Reason.NORMAL, ofHours(1), SECOND);
    testbed.advance(SECOND);

    assertThat(count()).isZero();
    assertThat(dismissed).isDone();
  }

  @Test
  void s37_childrenStopConcurrentlyAndTheLateAreKilled(Probe<String> watcher) {
    List.of("a", "b", "c").forEach(key -> workers.stopSlowly(key, ofSeconds(4)));
    workers.stopSlowly("late", ofHours(1));
    Pid<?> pid = start(spec, "a", "b", "c", "late");
    watcher.monitor(workers.pid("late"));
    var stopped = supervisor.stop();
    testbed.advance(ofSeconds(4));
    assertThat(workers.log().split(" ")).containsExactlyInAnyOrder("-a", "-b", "-c");
    assertThat(failureOf(supervisor.startChild("d"))).isEqualTo(Reason.SHUTDOWN);
    assertThat(stopped).isNotDone();

    testbed.advance(SECOND);
    assertThat(watcher.expectDown(workers.pid("late"))).isEqualTo(Reason.KILLED);
    assertThat(parent.expectExit(pid)).isEqualTo(Reason.SHUTDOWN);
    assertThat(stopped).isCompleted();
  }

  @Test
  void s38_theParentsEndStopsChildrenInEveryState() {
    Pid<?> pid = start(spec.withPolicy(PATIENT), "running", "restarting");
    workers.crash("restarting");
    workers.startSlowly("starting", ofHours(1));
    var starting = supervisor.startChild("starting");
    testbed.settle();
    var gone = testbed.processes().whenDown(pid);
    parent.run(Context::stop);
    testbed.advance(ofSeconds(5));
    assertThat(testbed.await(gone)).isEqualTo(Reason.NORMAL);
    assertThat(failureOf(starting)).isEqualTo(Reason.SHUTDOWN);
    assertThat(workers.log()).isEqualTo("-running");
    assertThat(testbed.processes().isAlive(workers.pid("starting"))).isFalse();
  }

  @Test
  void aKeyHasOneChildHoweverManyAskForIt() {
    start(spec);
    workers.startSlowly("a", SECOND);
    var first = supervisor.startChild("a");
    var second = supervisor.startChild("a");
    testbed.advance(SECOND);
    assertThat(Stream.of(first, second, supervisor.startChild("a")).map(testbed::await))
        .containsOnly(workers.pid("a"));
    assertThat(workers.log()).isEqualTo("+a");
  }

  @Test
  void theOwnerHearsWhyAChildIsRestartedBeforeItIs() {
    ChildListener<String, Reason> listener =
        new ChildListener<>() {
          @Override
          public void onRestarting(String key, Reason reason) {
            owner.pid().send(key + " " + reason);
          }
        };
    start(spec.withPolicy(PATIENT).withListener(listener), "a");
    testbed.processes().kill(workers.pid("a"));
    owner.expect("a KILLED");
    assertThat(workers.log()).doesNotContain("+a");
  }

  @Test
  void aSlowStartHoldsUpNobodyAndIsKilled() {
    start(spec);
    workers.startSlowly("slow", ofHours(1));
    var slow = supervisor.startChild("slow");
    testbed.await(supervisor.startChild("quick"));
    testbed.advance(ofSeconds(5));
    assertThat(failureOf(slow)).isEqualTo(Reason.TIMEOUT);
    assertThat(testbed.processes().isAlive(workers.pid("slow"))).isFalse();
    assertThat(count()).isEqualTo(1);
  }

  @Test
  void aFirstStartThatFailsIsTheCallersProblem() {
    start(spec.withLimit(new RestartLimit(0, SECOND)));
    workers.refuseStarts("a", BOOM);
    assertThat(failureOf(supervisor.startChild("a"))).isEqualTo(BOOM);
    assertThat(workers.log()).isEqualTo("!a");
    assertThat(count()).isZero();
    owner.expectNothing();
  }

  @Test
  void aFactoryThatThrowsFailsOnlyThatStart() {
    start(DynamicSupervisorSpec.of("many", key -> workers.behavior(key.substring(1))), "ok");
    assertThat(failureOf(supervisor.startChild(""))).isInstanceOf(Reason.Crashed.class);
    assertThat(count()).isEqualTo(1);
  }

  @Test
  void aChildPastItsOwnLimitIsGivenUpAndItsSiblingsGoOn() {
    start(spec.withPolicy(EAGER.withLimit(new RestartLimit(2, SECOND))), "bad", "good");
    workers.crash("bad");
    workers.crash("good");
    workers.crash("bad");
    owner.expectNothing();
    workers.crash("bad");
    assertThat(workers.log()).isEqualTo("+bad +good +bad");
    owner.expect("gave up bad");
    assertThat(count()).isEqualTo(1);
    parent.expectNothing();
  }

  @Test
  void failedRestartsCountAgainstTheChildsLimit() {
    start(spec, "a");
    workers.refuseStarts("a", BOOM);
    workers.crash("a");
    assertThat(workers.log()).isEqualTo("!a !a !a !a !a");
    owner.expect("gave up a");
  }

  @Test
  void pastTheLimitForAllTheSupervisorGivesUp() {
    Pid<?> pid = start(spec.withLimit(new RestartLimit(2, SECOND)), "a", "b", "c");
    workers.crash("a");
    workers.crash("b");
    parent.expectNothing();
    workers.crash("c");
    assertThat(expectGaveUp(pid)).contains("'many'", "'c'", "boom");
    assertThat(workers.log()).isIn("+a +b -a -b", "+a +b -b -a");
  }

  @Test
  void aChildThatEndsInOrderIsForgotten() {
    start(spec, "a");
    workers.end("a", Reason.NORMAL);
    owner.expect("ended a");
    assertThat(count()).isZero();
  }

  @Test
  void aStartDuringABackoffWaitsForTheRestartAndAStopCancelsIt() {
    start(spec.withPolicy(PATIENT), "a", "b");
    workers.crash("a");
    workers.crash("b");
    var a = supervisor.startChild("a");
    assertThat(testbed.await(supervisor.stopChild("b"))).isTrue();
    assertThat(a).isNotDone();
    testbed.advance(ofHours(1));
    assertThat(testbed.await(a)).isEqualTo(workers.pid("a"));
    assertThat(workers.log()).isEqualTo("+a");
    assertThat(testbed.await(supervisor.stopChild("b"))).isFalse();
  }

  @Test
  void aStartDuringAStopWaitsUntilTheOldProcessIsGone() {
    start(spec, "a");
    workers.stopSlowly("a", ofHours(1));
    Pid<Reason> old = workers.pid("a");
    var stopped = supervisor.stopChild("a");
    var started = supervisor.startChild("a");
    testbed.advance(ofMillis(4_999));
    assertThat(workers.log()).isEmpty();
    testbed.advance(ofMillis(1));
    assertThat(testbed.await(stopped)).isTrue();
    assertThat(testbed.await(started)).isNotEqualTo(old);
    assertThat(testbed.processes().isAlive(old)).isFalse();
  }

  @Test
  void aFullSupervisorRefusesMoreChildren() {
    start(spec.withMaxChildren(2), "a", "b");
    assertThat(failureOf(supervisor.startChild("c")).toString()).contains("full");
  }

  @Test
  void jitterSpreadsOutChildrenThatFailedTogether() {
    var keys = IntStream.range(0, 200).mapToObj(String::valueOf).toArray(String[]::new);
    start(spec.withPolicy(EAGER.withBackoff(Backoff.between(SECOND, SECOND))), keys);
    Stream.of(keys).forEach(key -> workers.pid(key).send(BOOM));
    testbed.advance(ofMillis(499));
    assertThat(workers.log()).isEmpty();
    testbed.advance(ofMillis(251));
    int early = workers.log().split(" ").length;
    assertThat(early).isBetween(40, 160);
    testbed.advance(ofMillis(250));
    assertThat(workers.log().split(" ")).hasSize(200 - early);
  }

  @Test
  void aChildWhoseLauncherForgotTheLinkIsSupervisedAllTheSame() {
    start(
        DynamicSupervisorSpec.<String, Reason>launching(
            "many", (self, key) -> self.launch(workers.behavior(key), SpawnOptions.DEFAULT)),
        "a");
    workers.crash("a");
    testbed.advance(SECOND);
    assertThat(workers.log()).isEqualTo("+a");
  }

  @Test
  void aRootIgnoresTheExitSignalsOfOthers() {
    DynamicSupervisor.startRoot(testbed.processes(), spec, _ -> {});
    owner.run(self -> self.exit(supervisor.pid().orElseThrow(), Reason.SHUTDOWN));
    assertThat(count()).isZero();
    testbed.settle();
    assertThat(supervisor.pid()).isPresent();
  }
}
