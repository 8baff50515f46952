package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.log.runtime.HeldLog;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes whose disks, and not their cores, bound what they store. */
class LargePostsStoriesTest extends RecordsStories {
  private static final int POST_BYTES = 30_000;

  private List<HeldLog> logs = List.of();

  @Test
  void aThirdDiskThatIsALittleSlowerThanTwoFullOnesKeepsUp() {
    startWith(20);
    limitDisks(4_000_000, 3_000_000);

    long stored = postWheneverStored(ofSeconds(20));

    assertThat(stored).isGreaterThan(25_000_000);

    assertThat(keptBytesOf(2)).isGreaterThan(stored * 9 / 10);
  }

  @Test
  void oneThatIsFarSlowerHoldsNobodyUp() {
    startWith(20);
    limitDisks(4_000_000, 300_000);

    assertThat(postWheneverStored(ofSeconds(8))).isGreaterThan(10_000_000);
  }

  private long keptBytesOf(int node) {
    return cluster.machine(node).node().part(LogProtocol.class).keptBytes();
  }

  private void startWith(int rooms) {
    start(3);
    logs = openAll(cluster.machine(0), IntStream.range(0, rooms).mapToObj(it -> "r" + it).toList());
    simulation.runFor(ofSeconds(5));
  }

  private void limitDisks(int ofTwo, int ofTheThird) {
    LogDisk.limit(cluster.machine(0), ofTwo);
    LogDisk.limit(cluster.machine(1), ofTwo);
    LogDisk.limit(cluster.machine(2), ofTheThird);
  }

  /** Returns the bytes that were acknowledged. */
  private long postWheneverStored(Duration duration) {
    var posted = new long[logs.size()];
    for (long end = simulation.now() + duration.toNanos(); simulation.now() < end; ) {
      for (int i = 0; i < posted.length; i++) {
        if (logs.get(i).tip().last() == START + posted[i]) {
          logs.get(i).append(++lastNumber, new byte[POST_BYTES], 0, POST_BYTES);
          logs.get(i).release();
          posted[i]++;
        }
      }
      simulation.runFor(ofMillis(10));
    }
    return POST_BYTES * logs.stream().mapToLong(it -> it.tip().last() - START).sum();
  }
}
