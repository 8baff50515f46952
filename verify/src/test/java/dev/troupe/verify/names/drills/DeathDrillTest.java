package dev.troupe.verify.names.drills;

import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scaled down; {@code bin/verify names} runs it at full size. */
@NeedsPrivateNetwork
@Cores(4)
class DeathDrillTest {
  @TempDir Path folder;

  @Test
  void theProcessesOfASilentlyDeadNodeRunElsewhereWithinFiveSeconds() {
    IO.println(DeathDrill.run(folder, 250, false));
  }

  @Test
  void aSecondDeathDuringTheRecoveryIsSurvived() {
    IO.println(DeathDrill.run(folder, 250, true));
  }
}
