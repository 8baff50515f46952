package dev.troupe.topics.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.simulation.RevisedCluster.Keep;
import dev.troupe.topics.simulation.RevisedCluster.Say;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W3067. */
class ExportHoldTest {
  private final RevisedCluster nodes = new RevisedCluster(1, ofSeconds(20));

  @Test
  void theDisksKeepWhatHasExpiredAndIsExportedForAsLongAsOneNodeHoldsIt() {
    IntStream.range(0, 5).forEach(machine -> nodes.kind(machine).export(_ -> {}));
    nodes.kind(3).holdForExport(true);
    nodes.say("earlier");

    nodes.simulation.runFor(ofMinutes(5));
    assertThat(scanned()).isOne();
    assertThat(nodes.history()).isEmpty();

    nodes.kind(3).holdForExport(false);
    nodes.simulation.runFor(ofMinutes(10));
    assertThat(scanned()).isZero();
  }

  /** D3007. */
  @Test
  void aFirstEditDeletesNothingThatIsHeldBeyondTheSize() {
    IntStream.range(0, 5).forEach(machine -> nodes.kind(machine).export(_ -> {}));
    nodes.kind(3).holdForExport(true);
    nodes.ask(null, it -> new Keep(new TopicLimits(ofMinutes(60), 5_000L), it));
    IntStream.range(0, 10).forEach(_ -> nodes.ask(null, it -> new Say("x".repeat(2_000), it)));
    nodes.simulation.runFor(ofSeconds(15));
    long last = nodes.say("last");
    assertThat(nodes.history()).hasSizeLessThan(11);

    nodes.replace(last, "edited");

    assertThat(scanned()).isEqualTo(12);
  }

  private int scanned() {
    return nodes.retried(machine -> nodes.topic(machine).scan(0, 1 << 20)).messages().size();
  }
}
