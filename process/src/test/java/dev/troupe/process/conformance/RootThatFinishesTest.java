package dev.troupe.process.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.supervision.AutoShutdown;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** R15: a root that ends because its significant child is done (S40) has not failed. */
class RootThatFinishesTest {
  @Test
  @KnownBug("R15")
  void aJobThatIsDoneAtOnceIsNoFailure() throws Exception {
    assertThat(failuresOfRoots(500, Duration.ZERO).size()).as("false failures of 500").isZero();
  }

  /** The control. */
  @Test
  void aJobThatTakesAWhileIsNoFailure() throws Exception {
    assertThat(failuresOfRoots(20, Duration.ofMillis(500))).isEmpty();
  }

  private static List<Reason> failuresOfRoots(int count, Duration work) throws Exception {
    var failures = new CopyOnWriteArrayList<Reason>();
    ChildSpec job =
        ChildSpec.worker("job", () -> Script.of(self -> self.processes().sleep(work)))
            .withRestart(Restart.TRANSIENT)
            .asSignificant();
    var spec =
        SupervisorSpec.of("tree", Strategy.ONE_FOR_ONE, job)
            .withAutoShutdown(AutoShutdown.ANY_SIGNIFICANT);
    try (Testbed testbed = Testbed.withRealTime()) {
      for (int i = 0; i < count; i++) {
        Supervisor.startRoot(testbed.processes(), spec, failures::add);
      }
      Thread.sleep(1_500);
      return List.copyOf(failures);
    }
  }
}
