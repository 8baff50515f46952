package dev.troupe.verify.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troupe.suite.Cores;
import dev.troupe.suite.Suite;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import dev.troupe.verify.faults.check.Judgement;
import dev.troupe.verify.faults.check.Verdict;
import dev.troupe.verify.faults.command.Faults;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.load.Load;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A short run of {@code bin/verify faults}. Its verdicts are in this test's output. */
@NeedsPrivateNetwork
@Cores(8)
class FaultRunTest {
  private static final int NODES = 5;

  @Test
  void everyPromiseHoldsOnFiveRealNodesUnderOverlappingFaults(@TempDir Path folder) {
    check(folder.resolve("run"), false);
  }

  /** A small machine divides the whole load further, so there it does not contain the basic one. */
  @Test
  void soItDoesUnderTheBasicLoadWhereThatRunsFaster(@TempDir Path folder) {
    assumeTrue(slowdown(true) < slowdown(false));

    check(folder.resolve("run"), true);
  }

  private static int slowdown(boolean basic) {
    return Load.bearable(NODES, basic, true, Suite.cores()).slowdown();
  }

  private static void check(Path run, boolean basic) {
    int status =
        new CommandLine(new Faults())
            .execute(
                "--seed=2",
                "--nodes=" + NODES,
                "--seconds=50",
                "--basic=" + basic,
                "--mild",
                "--slowdown=" + slowdown(basic),
                "--keep=" + run);

    assumeTrue(status != Judgement.NOT_JUDGED, "streams or names were lost for want of cores");
    assertThat(status).as(() -> violationsIn(run)).isZero();
  }

  /** A build server may keep nothing but the failure's message. */
  private static String violationsIn(Path run) {
    return Judgement.of(History.read(run), Duration.ZERO).verdicts().stream()
        .filter(verdict -> !verdict.holds())
        .map(Verdict::toString)
        .collect(joining("\n", "", "\nSee 'bin/verify faults judge " + run + "'"));
  }
}
