package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static dev.troupe.process.supervision.Restart.TRANSIENT;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ALL;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ONE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildPolicy;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * F1 with links: children that die once each of a lost node come back, and loops still escalate.
 */
class LostNodeTest extends SupervisorFixture {
  private static final int MANY = 250_000;
  private static final int TWICE_THE_LIMIT = 20_000;

  private final AtomicInteger starts = new AtomicInteger();
  private volatile Context.Callback<Context<Reason>> onStart = _ -> {};

  LostNodeTest(Testbed testbed) {
    super(testbed);
  }

  @Test
  void aQuarterOfAMillionLikeChildrenComeBackAfterALossReachedThemThroughAChainOfLinks() {
    Pid<Reason> room = testbed.start(mortal());
    onStart = self -> linkThroughAnother(self, room);
    startDynamic(MANY, spec());
    onStart = _ -> {};
    room.send(Reason.NO_CONNECTION);
    testbed.advance(SECOND);
    assertThat(starts).hasValue(2 * MANY);
    parent.expectNothing();
  }

  @ParameterizedTest
  @EnumSource
  void theChildrenOfAnOrdinarySupervisorComeBackWithinItsDefaultLimit(Strategy strategy) {
    int count = strategy == ONE_FOR_ONE ? MANY : 1_000;
    Pid<Reason> room = testbed.start(mortal());
    onStart = self -> self.link(room);
    start(ordinary(strategy, count));
    onStart = _ -> {};
    room.send(Reason.NO_CONNECTION);
    testbed.settle();
    assertThat(starts.get()).isGreaterThanOrEqualTo(2 * count);
    parent.expectNothing();
  }

  @Test
  void anySignalFromAnotherNodeIsALossEvenThroughAChain() {
    try (Testbed otherNode = Testbed.withVirtualTime()) {
      for (Reason reason : List.of(Reason.SHUTDOWN, BOOM)) {
        Pid<Reason> room = otherNode.start(mortal());
        onStart = self -> linkThroughAnother(self, room);
        starts.set(0);
        start(ordinary(ONE_FOR_ONE, 10));
        testbed.settle();
        onStart = _ -> {};
        room.send(reason);
        otherNode.settle();
        parent.expectNothing();
        assertThat(starts).hasValue(20);
      }
    }
  }

  @Test
  void transientChildrenComeBackAfterAnotherNodesShutdown() {
    try (Testbed otherNode = Testbed.withVirtualTime()) {
      Pid<Reason> room = otherNode.start(mortal());
      onStart = linkTo(room);
      startDynamic(10, spec());
      start(
          SupervisorSpec.of(
              "tree", ONE_FOR_ONE, ChildSpec.worker("a", this::session).withRestart(TRANSIENT)));
      testbed.settle();
      onStart = _ -> {};
      room.send(Reason.SHUTDOWN);
      otherNode.settle();
      testbed.advance(SECOND);
      assertThat(starts).hasValue(22);
    }
  }

  @Test
  void aTransientChildThatIsToldToShutDownFromAnotherNodeStaysDown() {
    try (Testbed otherNode = Testbed.withVirtualTime()) {
      startDynamic(0, spec());
      Pid<Reason> child =
          testbed.await(DynamicSupervisor.of(testbed.processes(), spec()).startChild(0));
      otherNode.<String>start((self, _) -> self.exit(child, Reason.SHUTDOWN)).send("now");
      otherNode.settle();
      testbed.advance(SECOND);
      assertThat(testbed.processes().isAlive(child)).isFalse();
      assertThat(starts).hasValue(1);
    }
  }

  @Test
  void aCrashOfACallToALostNodeIsALoss() {
    Pid<Reason> room = testbed.start(mortal());
    Behavior<Reason> caller =
        (_, _) -> {
          throw new CallFailedException("The call to " + room, Reason.NO_CONNECTION);
        };
    var spec =
        SupervisorSpec.of(
            "tree",
            ONE_FOR_ONE,
            ChildSpec.worker("a", () -> caller),
            ChildSpec.worker("b", () -> caller));
    Supervisor supervisor = start(spec);
    for (var child : testbed.await(supervisor.children()).listed()) {
      @SuppressWarnings("unchecked")
      Pid<Reason> pid = (Pid<Reason>) Objects.requireNonNull(child.pid());
      pid.send(BOOM);
    }
    parent.expectNothing();
  }

  @Test
  void aLocalCrashThatSpreadsThroughLinksCountsInFull() {
    Pid<Reason> room = testbed.start(mortal());
    onStart = self -> self.link(room);
    Supervisor supervisor = start(ordinary(ONE_FOR_ONE, 2));
    onStart = _ -> {};
    room.send(BOOM);
    expectGaveUp(supervisor.pid());
  }

  @Test
  void likeChildrenSurviveTwoLossesInQuickSuccessionButNotThree() {
    Pid<Reason> room = testbed.start(mortal());
    onStart = linkTo(room);
    Pid<?> supervisor = startDynamic(TWICE_THE_LIMIT, spec());
    for (int loss = 1; loss <= 3; loss++) {
      parent.expectNothing();
      assertThat(starts).hasValue(loss * TWICE_THE_LIMIT);
      Pid<Reason> lost = room;
      room = testbed.start(mortal());
      onStart = linkTo(room);
      lost.send(Reason.NO_CONNECTION);
      testbed.advance(SECOND);
    }
    assertThat(expectGaveUp(supervisor)).contains("NO_CONNECTION");
  }

  @Test
  void lossesWithAGoodPeriodBetweenThemNeverAddUp() {
    start(tree(ONE_FOR_ONE, "a", "b", "c"));
    for (int loss = 0; loss < 5; loss++) {
      List.of("a", "b", "c").forEach(id -> workers.end(id, Reason.NO_CONNECTION));
      assertThat(workers.log()).isEqualTo("+a +b +c");
      testbed.advance(ofSeconds(6));
    }
    parent.expectNothing();
  }

  @Test
  void likeChildrenThatKeepLosingTheirConnectionEscalate() {
    Pid<Reason> room = testbed.start(mortal());
    onStart = linkTo(room);
    Pid<?> supervisor = startDynamic(TWICE_THE_LIMIT, spec());
    onStart = self -> self.pid().send(Reason.NO_CONNECTION);
    room.send(Reason.NO_CONNECTION);
    testbed.advance(SECOND);
    expectGaveUp(supervisor);
    assertThat(starts.get()).isLessThanOrEqualTo(3 * TWICE_THE_LIMIT + 10_000);
  }

  @ParameterizedTest
  @EnumSource
  void ordinaryChildrenThatKeepLosingTheirConnectionEscalate(Strategy strategy) {
    Pid<Reason> room = testbed.start(mortal());
    onStart = linkTo(room);
    Supervisor supervisor = start(ordinary(strategy, 100).withLimit(new RestartLimit(5, SECOND)));
    onStart = self -> self.pid().send(Reason.NO_CONNECTION);
    room.send(Reason.NO_CONNECTION);
    expectGaveUp(supervisor.pid());
  }

  @Test
  void siblingsThatRestartTogetherCannotTakeTurnsInLosingTheirConnection() {
    Supervisor supervisor = start(tree(ONE_FOR_ALL, "a", "b"));
    workers.end("a", Reason.NO_CONNECTION);
    testbed.settle();
    workers.end("b", Reason.NO_CONNECTION);
    expectGaveUp(supervisor.pid());
  }

  @Test
  void restartsArePacedButAChildThatIsAskedForGoesFirst() {
    Pid<Reason> room = testbed.start(mortal());
    onStart = linkTo(room);
    var spec = spec().withPolicy(ChildPolicy.DEFAULT.withBackoff(Backoff.NONE));
    startDynamic(2_000, spec);
    starts.set(0);
    onStart = self -> self.processes().sleep(SECOND);
    room.send(Reason.NO_CONNECTION);
    testbed.settle();
    assertThat(starts).hasValue(512);

    var supervisor = DynamicSupervisor.of(testbed.processes(), spec);
    var asked = IntStream.range(0, 1_000).mapToObj(supervisor::startChild).toList();
    testbed.advance(SECOND);
    assertThat(asked).allMatch(start -> start.isDone() && !start.isCompletedExceptionally());
    testbed.advance(Duration.ofSeconds(2));
    assertThat(starts).hasValue(2_000);
  }

  private static Context.Callback<Context<Reason>> linkTo(Pid<?> room) {
    return self -> self.link(room);
  }

  private static void linkThroughAnother(Context<Reason> self, Pid<?> room) {
    self.spawn(
        new Behavior<Reason>() {
          @Override
          public void onStart(Context<Reason> between) {
            between.link(room);
          }

          @Override
          public void onMessage(Context<Reason> between, Reason message) {}
        },
        SpawnOptions.LINKED);
  }

  /** The defaults, less the jitter, which would make virtual time stop once for each child. */
  private DynamicSupervisorSpec<Integer, Reason> spec() {
    Backoff usual = ChildPolicy.DEFAULT.backoff();
    return DynamicSupervisorSpec.<Integer, Reason>of("many", _ -> session())
        .withPolicy(ChildPolicy.DEFAULT.withBackoff(new Backoff(usual.first(), usual.max(), 0)));
  }

  private Pid<?> startDynamic(int count, DynamicSupervisorSpec<Integer, Reason> spec) {
    Pid<?> pid = parent.get(self -> DynamicSupervisor.startLinked(self, spec));
    var supervisor = DynamicSupervisor.of(testbed.processes(), spec);
    IntStream.range(0, count).mapToObj(supervisor::startChild).toList().forEach(testbed::await);
    testbed.settle();
    return pid;
  }

  private SupervisorSpec ordinary(Strategy strategy, int count) {
    return SupervisorSpec.of(
        "tree",
        strategy,
        IntStream.range(0, count)
            .mapToObj(id -> ChildSpec.worker("" + id, this::session))
            .toArray(ChildSpec[]::new));
  }

  private Behavior<Reason> session() {
    return new Behavior<>() {
      @Override
      public void onStart(Context<Reason> self) throws Exception {
        starts.incrementAndGet();
        onStart.accept(self);
      }

      @Override
      public void onMessage(Context<Reason> self, Reason reason) {
        self.stop(reason);
      }
    };
  }
}
