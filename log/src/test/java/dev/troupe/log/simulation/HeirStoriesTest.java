package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.Group;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** D1430. A home of a dense shard dies, while posts keep coming. */
class HeirStoriesTest extends RecordsStories {
  private static final int LOGS = 2_000;

  private List<HeldLog> logs = List.of();

  @Test
  void onFullCoresItIsReplacedWithin75Seconds() {
    replaceInTime(ofNanos(400_000));
  }

  @Test
  @KnownBug("D1430")
  void soItIsByNodesThatAreFarSlowerWithoutSayingSo() {
    replaceInTime(ofMillis(5));
  }

  private void replaceInTime(Duration aRow) {
    loseAHome();
    for (Machine machine : survivors()) {
      LogDisk.slowRows(machine, aRow, link);
      logsOf(machine).giveWayTo(() -> ofSeconds(1), () -> false);
    }

    postFor(ofSeconds(75));

    assertThat(group().places()).hasSize(Group.SEATS).isSubsetOf(names(survivors()));
    assertThat(survivors()).allMatch(it -> logsOf(it).status().seatsMerging() == 0);
  }

  @Test
  void theNewHomeAsksOnlyOtherSeatsForItsBlocks() {
    loseAHome();
    List<Machine> asked = new ArrayList<>();
    for (Machine machine : survivors()) {
      link.watchSendsTo(
          machine,
          message -> {
            if (message instanceof LogMessage.Asked it
                && it.question() instanceof LogQuestion.Fetch) {
              asked.add(machine);
            }
          });
    }

    simulation.runFor(ofSeconds(60));

    assertThat(asked.size()).isBetween(LOGS, LOGS + LOGS / 10);
  }

  @Test
  void nobodyComparesTheShardAgainWhenTheDeadSeatIsDropped() {
    loseAHome();
    simulation.runUntil(ofMinutes(1), () -> group().vacancy().isPresent());
    long withTheLeaver = group().placedIn();
    List<Long> rosters = new ArrayList<>();
    link.watch(
        message -> {
          if (message instanceof LogMessage.Compare it) {
            rosters.add(it.roster());
          }
        });

    simulation.runFor(ofSeconds(12));

    assertThat(group().vacancy()).isEmpty();
    assertThat(rosters).containsOnly(withTheLeaver);
  }

  private void loseAHome() {
    cluster = new SimulatedCluster(simulation, 1, ofMinutes(1), this::declare);
    start(6);
    logs = openAll(seats().getLast(), IntStream.range(0, LOGS).mapToObj(it -> "r" + it).toList());
    for (int post = 0; post < 3; post++) {
      logs.forEach(HeirStoriesTest::append);
      simulation.runFor(ofSeconds(1));
    }
    seats().getFirst().retire();
  }

  private void postFor(Duration time) {
    for (long end = simulation.now() + time.toNanos(); simulation.now() < end; ) {
      append(logs.getFirst());
      simulation.runFor(ofMillis(50));
    }
  }

  private static void append(HeldLog log) {
    log.append(0, new byte[100], 0, 100);
    log.release();
  }

  private Group group() {
    return survivors().getFirst().node().view().orElseThrow().group(0);
  }

  private List<Machine> survivors() {
    return simulation.machines().stream().filter(Machine::isRunning).toList();
  }

  private static List<String> names(List<Machine> machines) {
    return machines.stream().map(Machine::name).toList();
  }

  private static LogService logsOf(Machine machine) {
    return machine.node().part(LogService.class);
  }
}
