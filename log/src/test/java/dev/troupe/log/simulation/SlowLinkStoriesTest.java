package dev.troupe.log.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.LogService;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S960. A node's share takes the link far longer than any question may take. */
class SlowLinkStoriesTest extends RecordsStories {
  private static final int BYTES_A_SECOND = 600_000;
  private static final int LOGS = 120;

  /** With one commit, all is in the heads, which come by merges. */
  @ParameterizedTest
  @CsvSource({"8, 40000", "1, 200000"})
  void aNodeThatIsAddedIsSentItsShareAboutOnce(int commits, int bytesEach) {
    recordBytes = bytesEach;
    start(3);
    for (int log = 0; log < LOGS; log++) {
      post(open(cluster.machine(log % 3), "room" + log), commits, 1);
    }
    simulation.runFor(ofSeconds(10));
    link.limit(BYTES_A_SECOND);

    Machine added = simulation.join();
    long logBytes = (long) commits * bytesEach;
    simulation.runFor(ofSeconds(30 + LOGS * logBytes / BYTES_A_SECOND));

    int share = LogDisk.of(added).entries().size();
    assertThat(share).isGreaterThan(LOGS / 3);
    assertThat(link.carried()).isBetween(share * logBytes, share * logBytes * 3 / 2);
    assertThat(simulation.nodes())
        .allMatch(node -> node.part(LogService.class).status().seatsMerging() == 0);
  }
}
