package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ONE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Testbed;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Deaths that docs/supervision.md calls losses, and that share a restart. */
class RestartsAfterALossTest extends SupervisorFixture {
  private static final int CHILDREN = 20;

  private final AtomicInteger running = new AtomicInteger();

  RestartsAfterALossTest(Testbed testbed) {
    super(testbed);
  }

  /** R14. */
  @Test
  void restartsThatFailOnceInACallToALostNodeShareASecondRestart() {
    assertThatAllComeBackIfEachRestartFailsOnce(
        _ -> {
          throw new CallFailedException("The call to a room", Reason.NO_CONNECTION);
        });
  }

  @Test
  void soDoRestartsThatFailOnceWhileTheyJoinSuchACall() {
    assertThatAllComeBackIfEachRestartFailsOnce(
        _ ->
            CompletableFuture.failedFuture(
                    new CallFailedException("The call to a room", Reason.NO_CONNECTION))
                .join());
  }

  /** The control. */
  @Test
  void restartsThatFailOnceWithTheReasonItselfShareASecondRestart() {
    assertThatAllComeBackIfEachRestartFailsOnce(self -> self.stop(Reason.NO_CONNECTION));
  }

  private void assertThatAllComeBackIfEachRestartFailsOnce(
      Context.Callback<Context<Reason>> failure) {
    Pid<Reason> room = testbed.start(mortal());
    Set<Integer> startedOnce = ConcurrentHashMap.newKeySet();
    Set<Integer> failedOnce = ConcurrentHashMap.newKeySet();
    ChildSpec[] children =
        IntStream.range(0, CHILDREN)
            .mapToObj(
                id ->
                    ChildSpec.worker(
                        "" + id,
                        () ->
                            startingWith(
                                self -> {
                                  if (startedOnce.add(id)) {
                                    self.link(room);
                                  } else if (failedOnce.add(id)) {
                                    failure.accept(self);
                                  } else {
                                    running.incrementAndGet();
                                  }
                                })))
            .toArray(ChildSpec[]::new);
    start(
        SupervisorSpec.of("tree", ONE_FOR_ONE, children)
            .withLimit(new RestartLimit(3, ofSeconds(10))));

    room.send(Reason.NO_CONNECTION);
    testbed.advance(SECOND);

    parent.expectNothing();
    assertThat(running).hasValue(CHILDREN);
  }

  private static Behavior<Reason> startingWith(Context.Callback<Context<Reason>> start) {
    return new Behavior<>() {
      @Override
      public void onStart(Context<Reason> self) throws Exception {
        start.accept(self);
      }

      @Override
      public void onMessage(Context<Reason> self, Reason reason) {}
    };
  }
}
