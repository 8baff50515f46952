package dev.troupe.process.conformance;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** R13: one crash costs one restart (P5), also while the node has 8 s of recovery to do. */
class RestartDuringARecoveryTest {
  @Test
  @KnownBug("R13")
  void aChildThatCrashesOnceInAHandlerOfRecoveryIsRestarted() throws Exception {
    assertThatOneCrashEndsNoSupervisor(WorkClass.RECOVERY);
  }

  /** The control. */
  @Test
  void aChildThatCrashesOnceInALiveHandlerIsRestarted() throws Exception {
    assertThatOneCrashEndsNoSupervisor(WorkClass.LIVE);
  }

  private static void assertThatOneCrashEndsNoSupervisor(WorkClass workClass) throws Exception {
    try (Engine engine = Engine.start(EngineSettings.named("recovering").withWorkers(2))) {
      Behavior<String> member =
          (_, _) -> {
            for (long start = System.nanoTime(); System.nanoTime() - start < 400_000; ) {
              Thread.onSpinWait();
            }
          };
      List<Pid<String>> crowd = Stream.generate(() -> engine.spawn(member)).limit(20_000).toList();
      Behavior<String> child =
          (self, _) -> {
            self.processes().sleep(Duration.ofMillis(200));
            self.stop(Fixtures.BOOM);
          };
      var gaveUp = new CompletableFuture<Reason>();
      var spec =
          SupervisorSpec.of("tree", Strategy.ONE_FOR_ONE, ChildSpec.worker("a", () -> child))
              .withLimit(new RestartLimit(1, Duration.ofMinutes(1)));
      Supervisor root = Supervisor.startRoot(engine, spec, gaveUp::complete);
      @SuppressWarnings("unchecked")
      var pid =
          (Pid<String>) Objects.requireNonNull(root.children().get().listed().getFirst().pid());
      assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();

      workClass.run(() -> pid.send("crash"));
      WorkClass.RECOVERY.run(() -> crowd.forEach(each -> each.send("sign in")));

      assertThat(gaveUp.completeOnTimeout(Reason.NORMAL, 10, SECONDS).get())
          .as("why the root gave up, or NORMAL")
          .isEqualTo(Reason.NORMAL);
    }
  }
}
