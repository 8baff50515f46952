package dev.troupe.log.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.runtime.Tip;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
    var _ = fill(commits, bytesEach);

    Machine added = simulation.join();
    long logBytes = (long) commits * bytesEach;
    simulation.runFor(ofSeconds(30 + LOGS * logBytes / BYTES_A_SECOND));

    int share = LogDisk.of(added).entries().size();
    assertThat(share).isGreaterThan(LOGS / 3);
    assertThat(link.carried()).isBetween(share * logBytes, share * logBytes * 3 / 2);
    assertThat(simulation.nodes())
        .allMatch(node -> node.part(LogService.class).status().seatsMerging() == 0);
  }

  @Test
  @KnownBug("S962")
  void historyCanBeReadWhileAnAddedNodeMerges() {
    List<Tip> tips = fill(1, 200_000);
    Machine added = simulation.join();
    simulation.runFor(ofSeconds(5));

    var pages =
        IntStream.range(0, 4)
            .mapToObj(log -> kind(added).read("room" + log, tips.get(log), 0, 1, 1))
            .toList();
    simulation.runFor(ofSeconds(10));

    assertThat(pages).allMatch(page -> page.state() == Future.State.SUCCESS);
  }

  private List<Tip> fill(int commits, int bytesEach) {
    recordBytes = bytesEach;
    start(3);
    List<Tip> tips = new ArrayList<>();
    for (int number = 0; number < LOGS; number++) {
      HeldLog log = open(cluster.machine(number % 3), "room" + number);
      post(log, commits, 1);
      tips.add(log.tip());
    }
    simulation.runFor(ofSeconds(10));
    link.limit(BYTES_A_SECOND);
    return tips;
  }
}
