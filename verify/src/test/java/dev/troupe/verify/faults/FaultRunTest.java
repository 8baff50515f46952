package dev.troupe.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.verify.faults.command.Faults;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A short run of {@code bin/verify faults}. Its verdicts are in this test's output. */
class FaultRunTest {
  @Test
  void everyPromiseHoldsOnFiveRealNodesUnderOverlappingFaults(@TempDir Path folder) {
    Path run = folder.resolve("run");

    int status =
        new CommandLine(new Faults())
            .execute("--seed=2", "--nodes=5", "--seconds=50", "--keep=" + run);

    assertThat(status).as("see 'bin/verify faults judge %s'", run).isZero();
  }
}
