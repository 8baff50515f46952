package dev.troupe.verify.names.drills;

import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scaled down; {@code bin/verify names} runs it at full size. */
@NeedsPrivateNetwork
@Cores(4)
class RaceDrillTest {
  @TempDir Path folder;

  @Test
  void neitherAPauseNorAPartitionGivesANameTwoHolders() {
    IO.println(RaceDrill.run(folder, 100, Duration.ofSeconds(7)));
  }
}
