package dev.troupe.cluster.simulation.processes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Trial;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A few seeds. {@code bin/verify sim --scenario processes} runs any number. */
class ProcessScenarioTest {
  private final Trial trial = new Trial(ProcessScenario::new, 4, Duration.ofSeconds(60));

  @Test
  void orderAndSignalsHoldUnderRandomFaults() {
    Set<String> reached =
        LongStream.rangeClosed(1, 12)
            .parallel()
            .mapToObj(trial::run)
            .flatMap(simulation -> simulation.counts().keySet().stream())
            .collect(Collectors.toSet());

    assertThat(reached)
        .contains(
            "lost under a watch",
            "gaps under the receiver's watch",
            "due by pid, during a fault",
            "signals of a LINK",
            "blocking calls that failed");
  }

  @Test
  void aSeedReplaysExactlyThoughProcessesBlock() {
    assertThat(trial.run(1).digest()).isEqualTo(trial.run(1).digest());
  }
}
