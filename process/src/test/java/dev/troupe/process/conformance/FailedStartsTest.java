package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildPolicy;
import dev.troupe.process.supervision.ChildResult;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Testbed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A child that cannot be started, or is not, harms neither its supervisor nor its siblings. */
class FailedStartsTest extends SupervisorFixture {
  private static final ChildSpec BROKEN = ChildSpec.worker("b", FailedStartsTest::missingClass);

  FailedStartsTest(Testbed testbed) {
    super(testbed);
  }

  private static Behavior<Reason> missingClass() {
    throw new NoClassDefFoundError("Helper");
  }

  @Test
  void anErrorInOneConstructorSparesADynamicSupervisorsOtherChildren() {
    var spec =
        DynamicSupervisorSpec.<String, Reason>of(
            "like", key -> key.equals("b") ? missingClass() : workers.behavior(key));
    var supervisor = DynamicSupervisor.startRoot(testbed.processes(), spec, _ -> {});
    Pid<Reason> sibling = testbed.await(supervisor.startChild("a"));
    assertThatThrownBy(() -> testbed.await(supervisor.startChild("b")))
        .hasMessageContaining("NoClassDefFoundError");
    testbed.settle();
    assertThat(testbed.processes().isAlive(sibling)).isTrue();
  }

  @Test
  void anErrorInTheConstructorOfAnAddedChildIsAFailedStart() {
    Supervisor supervisor = start(tree(ONE_FOR_ONE, "a"));
    assertThat(testbed.await(supervisor.addChild(BROKEN))).isInstanceOf(ChildResult.Failed.class);
    assertThat(states(supervisor)).containsExactly("a:RUNNING");
  }

  @Test
  void anErrorInAConstructorDuringTheSupervisorsStartStopsTheChildrenBeforeIt() {
    var spec = SupervisorSpec.of("tree", ONE_FOR_ONE, workers.child("a"), BROKEN);
    assertThatThrownBy(() -> start(spec)).hasMessageContaining("Child 'b'");
    assertThat(testbed.await(testbed.processes().whenDown(workers.pid("a"))))
        .isEqualTo(Reason.NO_PROCESS);
  }

  @ParameterizedTest
  @EnumSource(names = {"REST_FOR_ONE", "ONE_FOR_ALL"})
  void stoppingAChildThatAwaitsItsRestartLeavesThoseThatDependOnItDown(Strategy strategy) {
    Supervisor supervisor =
        start(tree(strategy, "store", "user").withBackoff(new Backoff(SECOND, SECOND, 0)));
    workers.crash("store");
    testbed.await(supervisor.stopChild("store"));
    testbed.advance(SECOND);
    assertThat(states(supervisor)).containsExactly("store:STOPPED", "user:STOPPED");
  }

  @Test
  @SuppressWarnings("NullAway")
  void aSpecRefusesNullsAtOnce() {
    assertThatNullPointerException().isThrownBy(() -> workers.child("a").withRestart(null));
    assertThatNullPointerException().isThrownBy(() -> ChildPolicy.DEFAULT.withBackoff(null));
    assertThatNullPointerException().isThrownBy(() -> tree(ONE_FOR_ONE).withLimit(null));
  }
}
