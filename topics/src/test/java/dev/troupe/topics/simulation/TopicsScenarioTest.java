package dev.troupe.topics.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Trial;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A few seeds. {@code bin/verify sim --scenario topics} runs any number. */
class TopicsScenarioTest {
  @Test
  void thePromisesHoldUnderRandomFaultsAndEveryKindOfEventComesUp() {
    var trial = new Trial(TopicsScenario::new, 4, Duration.ofSeconds(60));

    Set<String> reached =
        LongStream.rangeClosed(1, 8)
            .parallel()
            .mapToObj(trial::run)
            .flatMap(simulation -> simulation.counts().keySet().stream())
            .collect(Collectors.toSet());

    assertThat(reached)
        .contains(
            "messages delivered in a replay",
            "gaps: EVICTED",
            "gaps: NEW_EPOCH",
            "gaps: INVALID_POSITION",
            "suspensions",
            "messages that passed a forwarder by",
            "retries recognised by their keys",
            "moves",
            "nodes drained");
  }
}
