package dev.troupe.verify.state.real;

import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of {@code bin/verify state} that have no bound on time, under a lighter load. */
@NeedsPrivateNetwork
@Cores(4)
class RealStateTest {
  private static final int RATE = 200;

  @TempDir Path folder;

  @Test
  void twoNodesAreDestroyedAndTwoMoreAfterTheRepair() {
    new Durability(folder, RATE).destroyTwoAndTwoMore();
  }

  @Test
  void allNodesAreKilledAndTwoReturnWithAnOldAndAnEmptyDisk() {
    new Durability(folder, RATE).restartWithAnyDisk();
  }

  @Test
  void aDiskFillsUpAndIsCorrupted() {
    new BadDisks(folder, RATE).fullThenCorrupt();
  }
}
