package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** L2610. All nodes lose their power, and one of them is slow to compare a dense shard. */
class SlowRestartStoriesTest extends RecordsStories {
  private static final int LOGS = 10_000;
  private static final int DENSE = 0;

  private List<Machine> seats = List.of();

  @Test
  void aNodeThatSharesThatShardIsReadyForItsOthers() {
    storeLogs(16);
    restartAll(ofMillis(3));

    simulation.runUntil(ofSeconds(20), () -> logsOf(seats.get(1)).whenReady().isDone());

    assertThat(logsOf(seats.get(1)).status().seatsMerging()).isPositive();
  }

  @Test
  void butNotIfItsOwnDiskIsEmpty() {
    storeLogs(16);
    seats.get(1).crash();
    seats.get(1).emptyDisk();
    restartAll(ofMillis(3));

    simulation.runFor(ofSeconds(20));

    assertThat(logsOf(seats.get(1)).whenReady()).isNotDone();
  }

  @Test
  void theOtherSeatsWaitForTheFirstAndDoNotCompareWithAll() {
    storeLogs(1);
    var comparisons = new int[1];
    link.watch(
        message -> {
          if (message instanceof LogMessage.Compare page
              && page.after().length() == 0
              && !page.through().equals(Optional.of(Bytes.EMPTY))) {
            comparisons[0]++;
          }
        });
    restartAll(ofMillis(3));

    simulation.runFor(ofSeconds(20));
    assertThat(seats).noneMatch(SlowRestartStoriesTest::hasMerged);
    simulation.runUntil(
        ofMinutes(3), () -> seats.stream().allMatch(SlowRestartStoriesTest::hasMerged));

    assertThat(comparisons[0]).isEqualTo(8);
  }

  @Test
  @KnownBug("L2610")
  void theRoomsOfThatShardRunWithinAMinute() {
    storeLogs(1);
    restartAll(ofMillis(7));

    simulation.runFor(ofMinutes(1));

    assertThat(seats).filteredOn(SlowRestartStoriesTest::hasMerged).hasSizeGreaterThan(2);
  }

  private void storeLogs(int shards) {
    cluster = new SimulatedCluster(simulation, shards, ofMinutes(10), this::declare);
    start(shards == 1 ? 5 : 15);
    View view = cluster.machine(0).node().view().orElseThrow();
    seats = view.group(DENSE).seats().stream().map(simulation::machine).toList();
    openAll(
        seats.getFirst(),
        IntStream.iterate(0, it -> it + 1)
            .mapToObj(it -> "r" + it)
            .filter(id -> view.shardOf("room/" + id) == DENSE)
            .limit(LOGS)
            .toList());
    simulation.runFor(ofSeconds(10));
  }

  private void restartAll(Duration aRowOfTheSlowest) {
    simulation.machines().stream().filter(Machine::isRunning).forEach(Machine::crash);
    LogDisk.slowRows(seats.get(2), aRowOfTheSlowest, link);
    simulation.machines().forEach(Machine::start);
  }

  private static boolean hasMerged(Machine machine) {
    return logsOf(machine).whenReady().isDone() && logsOf(machine).status().seatsMerging() == 0;
  }

  private static LogService logsOf(Machine machine) {
    return machine.node().part(LogService.class);
  }
}
