package dev.troupe.verify.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Violation;
import dev.troupe.suite.Cores;
import dev.troupe.suite.Suite;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** It takes every core, which would starve real nodes beside it. */
@Isolated
class SimulateTest {
  /** A small machine runs the first few of them, and no machine any other. */
  private static final int SEEDS = 160;

  record Run(int status, String output) {}

  static Stream<String> scenarios() {
    return Scenarios.all().keySet().stream();
  }

  @ParameterizedTest
  @MethodSource("scenarios")
  @Cores(Cores.SPARE)
  void aScenarioHoldsUnderRandomFaults(String name) {
    int seedsForEachCore = name.equals("durable-topics") ? 1 : 5; // Each of those takes 8 s.
    int seeds = Math.min(SEEDS, seedsForEachCore * Suite.cores());
    Run run = run(new Simulate(), "--scenario " + name + " --seed 1 --seeds " + seeds);

    assertThat(run.status).as(run.output).isZero();
  }

  @ParameterizedTest
  @CsvSource({"streams, 20", "processes, 20", "node, 4", "topics, 4"})
  @Cores(Cores.SPARE)
  void itHoldsWithDetoursToo(String name, int seeds) {
    Run run = run(new Simulate(), "--scenario " + name + " --detours --seed 1 --seeds " + seeds);

    assertThat(run.status).as(run.output).isZero();
  }

  @Test
  void aWriteAmongThreeLinkedNodesIsAcknowledged() {
    Run run = run(new Simulate(), "--scenario zones --seed 75000058 --nodes 3");

    assertThat(run.status).as(run.output).isZero();
  }

  @Test
  void aCallThatALeavingHolderTurnedAwayEndsInTime() {
    Run run = run(new Simulate(), "--scenario stranded --seed 91000181 --nodes 9");

    assertThat(run.status).as(run.output).isZero();
  }

  @Test
  void aViolationFailsTheCommandAndSaysHowToReplayIt() {
    var fragile =
        new Scenario() {
          @Override
          public void boot(SimulatedNode node) {
            Violation.check(node.machine().starts() == 1, "%s restarted", node);
          }

          @Override
          public void checkProgress() {}
        };
    var command = new Simulate(Map.of("fragile", _ -> fragile));

    Run run = run(command, "--seed 1 --seeds 5 --nodes 3");

    assertThat(run.status).isEqualTo(1);
    assertThat(run.output)
        .contains("restarted", "Last faults")
        .containsPattern("bin/verify sim --scenario fragile --seed \\d --nodes 3 --seconds 120");
  }

  @Test
  void anUnknownScenarioIsAnErrorThatListsTheKnownOnes() {
    Run run = run(new Simulate(), "--scenario nonsense");

    assertThat(run.status).isEqualTo(2);
    assertThat(run.output).contains("no scenario 'nonsense'", "streams");
  }

  static Run run(Simulate command, String arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int status =
        new CommandLine(command).setOut(writer).setErr(writer).execute(arguments.split(" "));
    return new Run(status, output.toString());
  }
}
