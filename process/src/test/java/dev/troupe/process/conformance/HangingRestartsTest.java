package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Testbed;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * R10: with all defaults, a child that can never start again is escalated (P5). It needs real time:
 * in virtual time a start times out after exactly one period, which is still inside it.
 */
class HangingRestartsTest {
  private final AtomicInteger starts = new AtomicInteger();

  @Test
  @KnownBug("R10")
  void aChildWhoseRestartsAllHangIsEscalated() throws Exception {
    assertThatItEscalates(_ -> new CountDownLatch(1).await());
  }

  /** The control. */
  @Test
  void aChildWhoseRestartsAllThrowIsEscalated() throws Exception {
    assertThatItEscalates(self -> self.stop(BOOM));
  }

  private void assertThatItEscalates(Context.Callback<Context<Reason>> restart) throws Exception {
    Behavior<Reason> child =
        new Behavior<>() {
          @Override
          public void onStart(Context<Reason> self) throws Exception {
            if (starts.incrementAndGet() == 1) {
              self.pid().send(BOOM);
            } else {
              restart.accept(self);
            }
          }

          @Override
          public void onMessage(Context<Reason> self, Reason reason) {
            self.stop(reason);
          }
        };
    var gaveUp = new CountDownLatch(1);
    try (Testbed testbed = Testbed.withRealTime()) {
      Supervisor.startRoot(
          testbed.processes(),
          SupervisorSpec.of("tree", Strategy.ONE_FOR_ONE, ChildSpec.worker("store", () -> child)),
          _ -> gaveUp.countDown());

      boolean escalated = gaveUp.await(32, SECONDS);

      assertThat(escalated).as("it has given up, after %d starts", starts.get()).isTrue();
    }
  }
}
