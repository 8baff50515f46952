package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.failure;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ONE;
import static dev.troupe.process.supervision.Strategy.REST_FOR_ONE;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.AutoShutdown;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildResult;
import dev.troupe.process.supervision.ChildResult.Plain;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Children;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** How a supervisor starts, stops and changes its children. */
class LifecycleTest extends SupervisorFixture {
  LifecycleTest(Testbed testbed) {
    super(testbed);
  }

  @Test
  void s28_childrenStartOneByOneAndStopInReverse() {
    workers.startSlowly("a", SECOND);
    workers.stopSlowly("c", SECOND);
    var starting =
        parent.submit(self -> Supervisor.startLinked(self, tree(ONE_FOR_ONE, "a", "b", "c")));
    assertThat(workers.log()).isEmpty();
    testbed.advance(SECOND);
    assertThat(workers.log()).isEqualTo("+a +b +c");

    var stopping = testbed.await(starting).stop();
    assertThat(workers.log()).isEmpty();
    assertThat(stopping).isNotDone();
    testbed.advance(SECOND);
    assertThat(workers.log()).isEqualTo("-c -b -a");
    assertThat(stopping).isCompleted();
  }

  @Test
  void s28_aFailedStartStopsThoseBeforeItAndFailsTheSupervisor() {
    workers.refuseStarts("c", BOOM);
    assertThat(failure(() -> start(tree(ONE_FOR_ONE, "a", "b", "c", "d"))).toString())
        .contains("'c'", "boom");
    assertThat(workers.log()).isEqualTo("+a +b !c -b -a");
    parent.expectNothing();
  }

  @Test
  void s36_aChildThatOutlastsItsShutdownTimeIsKilled(Probe<String> watcher) {
    workers.stopSlowly("b", ofHours(1));
    Supervisor supervisor = start(tree(ONE_FOR_ONE, "a", "b"));
    watcher.monitor(workers.pid("b"));
    supervisor.stop();
    testbed.advance(ofMillis(4_999));
    watcher.expectNothing();
    testbed.advance(ofMillis(1));
    assertThat(watcher.expectDown(workers.pid("b"))).isEqualTo(Reason.KILLED);
    assertThat(workers.log()).isEqualTo("-a");
  }

  @Test
  void s36_aShutdownTimeOfZeroKillsAtOnce(Probe<String> watcher) {
    Supervisor supervisor =
        start(
            SupervisorSpec.of("tree", ONE_FOR_ONE, workers.child("a").withShutdown(Duration.ZERO)));
    watcher.monitor(workers.pid("a"));
    testbed.await(supervisor.stop());
    assertThat(watcher.expectDown(workers.pid("a"))).isEqualTo(Reason.KILLED);
    assertThat(workers.log()).isEmpty();
  }

  @Test
  void s36_aChildSupervisorGetsTheTimeThatItsChildrenNeed() {
    List.of("a", "b", "c").forEach(id -> workers.stopSlowly(id, ofSeconds(4)));
    start(
            SupervisorSpec.of(
                "top", ONE_FOR_ONE, ChildSpec.supervisor(tree(ONE_FOR_ONE, "a", "b", "c"))))
        .stop();
    testbed.advance(ofSeconds(12));
    assertThat(workers.log()).isEqualTo("-c -b -a");
  }

  @Test
  void s36_aChildThatHasUnlinkedIsStillStopped() {
    Behavior<String> runaway = (self, _) -> self.unlink(self.parent().orElseThrow());
    var name = testbed.processes().localName("runaway", String.class);
    Supervisor supervisor =
        start(
            SupervisorSpec.of(
                "tree",
                ONE_FOR_ONE,
                ChildSpec.worker("a", () -> runaway, SpawnOptions.DEFAULT.withName(name))));
    name.send("unlink");
    testbed.settle();
    testbed.await(supervisor.stop());
    assertThat(name.whereIs()).isEmpty();
  }

  @Test
  void s38_theParentsEndEvenANormalOneStopsTheTree(Probe<String> stranger) {
    Supervisor supervisor = start(tree(ONE_FOR_ONE, "a", "b"));
    stranger.monitor(supervisor.pid());
    stranger.run(self -> self.exit(supervisor.pid(), Reason.SHUTDOWN));
    stranger.expectNothing();

    parent.run(Context::stop);
    assertThat(stranger.expectDown(supervisor.pid())).isEqualTo(Reason.NORMAL);
    assertThat(workers.log()).isEqualTo("-b -a");
  }

  @Test
  void s38_aSupervisorThatRetriesWithoutEndStillHearsItsParent() {
    var starts = new AtomicInteger();
    ChildSpec once =
        ChildSpec.of(
            "a",
            self -> {
              if (starts.getAndIncrement() > 0) {
                throw new CallFailedException("The start", BOOM);
              }
              return workers.child("a").starter().start(self);
            });
    Supervisor supervisor =
        start(
            SupervisorSpec.of("tree", ONE_FOR_ONE, once)
                .withLimit(new RestartLimit(Integer.MAX_VALUE, SECOND)));
    workers.pid("a").send(BOOM);
    await().pollDelay(Duration.ZERO).pollInterval(ofMillis(1)).until(() -> starts.get() > 10);
    parent.run(self -> self.exit(supervisor.pid(), Reason.SHUTDOWN));
    assertThat(parent.expectExit(supervisor.pid())).isEqualTo(Reason.SHUTDOWN);
  }

  @Test
  void s39_childrenCanBeAddedStoppedRestartedAndRemoved() {
    Supervisor supervisor = start(tree(ONE_FOR_ONE).withLimit(new RestartLimit(0, SECOND)));
    ChildSpec a = workers.child("a");
    assertThat(testbed.await(supervisor.addChild(a)))
        .isEqualTo(new ChildResult.Started(workers.pid("a")));
    var running = new ChildResult.AlreadyRunning(workers.pid("a"));
    assertThat(testbed.await(supervisor.addChild(a))).isEqualTo(running);
    assertThat(testbed.await(supervisor.removeChild("a"))).isEqualTo(running);
    assertThat(testbed.await(supervisor.restartChild("a"))).isEqualTo(running);

    assertThat(testbed.await(supervisor.stopChild("a"))).isEqualTo(Plain.DONE);
    assertThat(states(supervisor)).containsExactly("a:STOPPED");
    assertThat(testbed.await(supervisor.addChild(a))).isEqualTo(Plain.ALREADY_PRESENT);
    assertThat(testbed.await(supervisor.restartChild("a"))).isInstanceOf(ChildResult.Started.class);

    supervisor.stopChild("a");
    assertThat(testbed.await(supervisor.removeChild("a"))).isEqualTo(Plain.DONE);
    assertThat(testbed.await(supervisor.stopChild("a"))).isEqualTo(Plain.NOT_FOUND);
    assertThat(workers.log()).isEqualTo("+a -a +a -a");
  }

  @Test
  void s39_aChildThatDeclinesKeepsItsSpecAndOneThatFailsDoesNot() {
    workers.refuseStarts("a", Reason.NORMAL);
    workers.refuseStarts("b", BOOM);
    Supervisor supervisor = start(tree(ONE_FOR_ONE, "a"));
    assertThat(testbed.await(supervisor.addChild(workers.child("b"))))
        .isEqualTo(new ChildResult.Failed(BOOM));
    assertThat(states(supervisor)).containsExactly("a:STOPPED");
  }

  @Test
  void s39_stoppingAChildDuringItsBackoffKeepsItAndThoseAfterItDown() {
    Supervisor supervisor =
        start(tree(REST_FOR_ONE, "a", "b").withBackoff(new Backoff(SECOND, SECOND, 0)));
    workers.crash("a");
    assertThat(testbed.await(supervisor.removeChild("a"))).isEqualTo(Plain.RESTARTING);
    supervisor.stopChild("a");
    testbed.advance(SECOND);
    assertThat(states(supervisor)).containsExactly("a:STOPPED", "b:STOPPED");
  }

  private Supervisor startWithTwoSignificant(AutoShutdown when) {
    return start(
        SupervisorSpec.of(
                "tree",
                ONE_FOR_ONE,
                workers.child("a", Restart.TRANSIENT).asSignificant(),
                workers.child("b", Restart.TEMPORARY).asSignificant(),
                workers.child("c"))
            .withAutoShutdown(when));
  }

  @Test
  void s40_anySignificantChildThatEndsForGoodEndsTheSupervisor() {
    Supervisor supervisor = startWithTwoSignificant(AutoShutdown.ANY_SIGNIFICANT);
    workers.crash("a");
    testbed.await(supervisor.stopChild("b"));
    parent.expectNothing();
    workers.end("a", Reason.NORMAL);
    assertThat(parent.expectExit(supervisor.pid())).isEqualTo(Reason.SHUTDOWN);
    assertThat(workers.log()).isEqualTo("+a -b -c");
  }

  @Test
  void s40_orTheLastOfThemDoes() {
    Supervisor supervisor = startWithTwoSignificant(AutoShutdown.ALL_SIGNIFICANT);
    workers.end("a", Reason.NORMAL);
    parent.expectNothing();
    workers.crash("b");
    assertThat(parent.expectExit(supervisor.pid())).isEqualTo(Reason.SHUTDOWN);
  }

  @Test
  void s40_aSignificantChildIsRejectedIfPermanentOrWithoutAutoShutdown() {
    assertThatThrownBy(() -> workers.child("a").asSignificant()).hasMessageContaining("permanent");
    ChildSpec significant = workers.child("a", Restart.TRANSIENT).asSignificant();
    assertThatThrownBy(() -> start(SupervisorSpec.of("tree", ONE_FOR_ONE, significant)))
        .hasMessageContaining("withAutoShutdown");
    assertThat(testbed.await(start(tree(ONE_FOR_ONE)).addChild(significant)))
        .isInstanceOf(ChildResult.Failed.class);
  }

  @Test
  void aTreeCanBeWalkedWhateverTheTypesOfItsSupervisors() {
    var spec = DynamicSupervisorSpec.of("many", workers::behavior);
    Supervisor top = start(SupervisorSpec.of("top", ONE_FOR_ONE, ChildSpec.supervisor(spec)));
    List.of("a", "b").forEach(DynamicSupervisor.of(testbed.processes(), spec)::startChild);

    Children.Entry many = testbed.await(top.children()).listed().getFirst();
    assertThat(many.supervisor()).isTrue();
    Children children = testbed.await(Children.of(Objects.requireNonNull(many.pid()), 1));
    assertThat(children.count()).isEqualTo(2);
    assertThat(children.listed()).hasSize(1);
  }
}
