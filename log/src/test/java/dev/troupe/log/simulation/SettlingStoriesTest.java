package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.HeldLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The empty commit with which a quiet log has its last large block filed. */
class SettlingStoriesTest extends RecordsStories {
  private static final int LARGE = 4_500;

  /** L2616. */
  @Test
  void largePostsToManyQuietRoomsPassTheTableBy() {
    start(3);
    List<String> ids = IntStream.range(0, 400).mapToObj(it -> "r" + it).toList();
    simulation.machines().forEach(machine -> LogDisk.of(machine).setMemoryBytes(8 << 20));
    List<HeldLog> logs = openAll(cluster.machine(0), ids);
    simulation.runFor(ofSeconds(5));
    LogDisk disk = LogDisk.of(cluster.machine(1));
    long rows = disk.rowBytesWritten();
    long journal = disk.journalBytesWritten();

    int posts = 4_000;
    for (int post = 0; post < posts; post++) {
      append(logs.get(simulation.random().nextInt(logs.size())), LARGE);
      simulation.runFor(ofMillis(10));
    }

    assertThat((disk.rowBytesWritten() - rows) / posts).isBetween(20L, LARGE / 20L);
    assertThat((disk.journalBytesWritten() - journal) / posts).isLessThan(LARGE * 11 / 10);
  }

  @Test
  void onlyALargeBlockThatNoOtherFollowsCostsACommit() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);

    assertThat(commitsFor(log, 10, 500, 200)).isEqualTo(10);
    assertThat(commitsFor(log, 10, LARGE, 200)).isEqualTo(20);
    assertThat(commitsFor(log, 10, LARGE, 18)).isEqualTo(11);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 41, 42, 43, 44, 45, 46, 47, 48, 50, 60})
  void aPowerCutAtAnyMomentOfItLosesNothing(int afterMillis) {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    simulation.runFor(ofSeconds(5));
    append(log, LARGE);
    simulation.runFor(ofMillis(afterMillis));
    assertThat(log.tip().last()).isEqualTo(START + 1);

    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::start);
    cluster.awaitReady();
    HeldLog next = open(cluster.machine(1), ID);
    append(next, LARGE);
    simulation.runFor(ofSeconds(1));

    assertThat(read(cluster.machine(2), next.tip())).isEqualTo(numbers(1, 2));
  }

  private long commitsFor(HeldLog log, int posts, int bytes, int millisApart) {
    long before = commitsSoFar();
    for (int post = 0; post < posts; post++) {
      append(log, bytes);
      simulation.runFor(ofMillis(millisApart));
    }
    return commitsSoFar() - before;
  }

  private long commitsSoFar() {
    simulation.runFor(ofSeconds(1));
    int shards = simulation.nodes().getLast().view().orElseThrow().groups().size();
    return LogDisk.of(cluster.machine(0)).entry("room/" + ID, shards).head().version().number();
  }

  private void append(HeldLog log, int bytes) {
    log.append(++lastNumber, ByteBuffer.allocate(bytes).putLong(lastNumber).array(), 0, bytes);
    log.release();
  }
}
