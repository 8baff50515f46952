package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildPolicy;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Testbed;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** R10 and R13: time that a restart loses makes no child loop, and is no failure of its own. */
class TimeOfRestartsTest extends SupervisorFixture {
  private static final RestartLimit THREE = new RestartLimit(3, ofSeconds(5));

  private final AtomicInteger starts = new AtomicInteger();
  private final List<Pid<Reason>> pids = new CopyOnWriteArrayList<>();
  private final List<WorkClass> classes = new CopyOnWriteArrayList<>();

  TimeOfRestartsTest(Testbed testbed) {
    super(testbed);
  }

  @Test
  void startsThatHangUseUpALimitOfSeveralRestarts() {
    ChildSpec child = ChildSpec.worker("a", this::hangingInRestarts);
    var supervisor = start(SupervisorSpec.of("tree", Strategy.ONE_FOR_ONE, child).withLimit(THREE));

    crashAndWaitAMinute();

    assertThat(starts).hasValue(4);
    expectGaveUp(supervisor.pid());
  }

  @Test
  void theyUseUpTheOwnLimitOfOneOfManyChildrenToo() {
    var spec =
        DynamicSupervisorSpec.<String, Reason>of("many", _ -> hangingInRestarts())
            .withPolicy(ChildPolicy.DEFAULT.withLimit(THREE).withBackoff(Backoff.NONE));
    parent.get(self -> DynamicSupervisor.startLinked(self, spec));
    var supervisor = DynamicSupervisor.of(testbed.processes(), spec);
    testbed.await(supervisor.startChild("a"));

    crashAndWaitAMinute();

    assertThat(starts).hasValue(4);
    assertThat(testbed.await(supervisor.children(0)).count()).isZero();
  }

  @Test
  void aGroupIsStoppedAndStartedAsLiveWorkAfterACrashInRecovery() {
    start(
        SupervisorSpec.of(
            "tree",
            Strategy.ONE_FOR_ALL,
            ChildSpec.worker("a", this::notingClasses),
            ChildSpec.worker("b", this::notingClasses)));
    classes.clear();

    WorkClass.RECOVERY.run(() -> pids.getFirst().send(BOOM));
    testbed.settle();

    assertThat(classes).hasSize(3).containsOnly(WorkClass.LIVE);
  }

  @Test
  void oneOfManyChildrenIsStoppedAsLiveWorkWhoeverAsks() {
    var spec = DynamicSupervisorSpec.<String, Reason>of("many", _ -> notingClasses());
    parent.get(self -> DynamicSupervisor.startLinked(self, spec));
    var supervisor = DynamicSupervisor.of(testbed.processes(), spec);
    testbed.await(supervisor.startChild("a"));

    testbed.await(WorkClass.RECOVERY.call(() -> supervisor.stopChild("a")));

    assertThat(classes).containsExactly(WorkClass.LIVE, WorkClass.LIVE);
  }

  private void crashAndWaitAMinute() {
    pids.getFirst().send(BOOM);
    for (int second = 0; second < 60; second++) {
      testbed.advance(SECOND);
    }
  }

  private Behavior<Reason> hangingInRestarts() {
    return new Behavior<>() {
      @Override
      public void onStart(Context<Reason> self) {
        pids.add(self.pid());
        if (starts.incrementAndGet() > 1) {
          self.processes().sleep(ofHours(1));
        }
      }

      @Override
      public void onMessage(Context<Reason> self, Reason reason) {
        self.stop(reason);
      }
    };
  }

  private Behavior<Reason> notingClasses() {
    return new Behavior<>() {
      @Override
      public void onStart(Context<Reason> self) {
        pids.add(self.pid());
        classes.add(WorkClass.current());
        self.trapExits(true);
      }

      @Override
      public void onMessage(Context<Reason> self, Reason reason) {
        self.stop(reason);
      }

      @Override
      public void onExit(Context<Reason> self, Exit exit) {
        classes.add(WorkClass.current());
        self.stop(exit.reason());
      }
    };
  }
}
