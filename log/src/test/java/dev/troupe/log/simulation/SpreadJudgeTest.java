package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.wire.Chain;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * D1581. At the moment of each acknowledgement, the disks that have the record must outlive any
 * zone and one more node. Any number of nodes are slow, and one at a time fails.
 */
class SpreadJudgeTest extends RecordsStories {
  private static final int SHARDS = 16;
  private static final int ROOMS = 24;

  private final List<String> narrow = new ArrayList<>();
  private int judged;
  private int besideAHome;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void eachAcknowledgedRecordOutlivesAZoneAndANode(int seed) {
    var random = new Random(seed);
    cluster = new SimulatedCluster(simulation, SHARDS, ofSeconds(10), this::declare);
    start(6 + random.nextInt(4));
    List<Machine> others = new ArrayList<>(simulation.machines());
    Machine holder = others.remove(random.nextInt(others.size()));
    List<HeldLog> logs =
        openAll(holder, IntStream.range(0, ROOMS).mapToObj(it -> "r" + it).toList());
    onAcknowledged = (id, last) -> judge(holder, "room/" + id, last);

    for (int fault = 0; fault < 6; fault++) {
      Collections.shuffle(others, random);
      others.subList(1, 1 + random.nextInt(4)).forEach(it -> slowDown(it, random));
      fail(others.getFirst(), random, logs);
      others.forEach(link::feed);
      cluster.awaitReady();
      simulation.runFor(ofSeconds(5));
    }

    assertThat(narrow).isEmpty();
    assertThat(judged).isGreaterThan(200);
    assertThat(besideAHome).isGreaterThan(20);
  }

  /** No two of them have failed, since the others are no quicker. */
  @Test
  void alsoWhenAllDisksPauseAndGoOnOneByOne() {
    List<HeldLog> logs = openOnNine();
    Machine holder = cluster.machine(0);
    onAcknowledged = (id, last) -> judge(holder, "room/" + id, last);

    IntStream.range(0, 9).forEach(it -> cluster.machine(it).hangDisk(ofMillis(1_000 + 50 * it)));
    logs.forEach(SpreadJudgeTest::append);
    simulation.runFor(ofSeconds(3));

    assertThat(judged).isEqualTo(ROOMS);
    assertThat(narrow).isEmpty();
  }

  /** D2664. The second pair shares its zone with a node that goes on answering. */
  @ParameterizedTest
  @CsvSource({"1, 2", "1, 4"})
  void andWhenTwoNodesPauseForTwoSeconds(int one, int other) {
    List<HeldLog> logs = openOnNine();
    onAcknowledged = (id, last) -> judge(cluster.machine(0), "room/" + id, last);

    cluster.machine(one).node().pause(ofSeconds(2));
    cluster.machine(other).node().pause(ofSeconds(2));
    for (int round = 0; round < 40; round++) {
      logs.forEach(SpreadJudgeTest::append);
      simulation.runFor(ofMillis(100));
    }

    assertThat(logs).allMatch(it -> it.tip().last() == START + 40);
    assertThat(narrow).isEmpty();
  }

  /** D2664. They wait for it as for a pause, and go on before they would be given up. */
  @Test
  void butNoCommitFailsForAZoneThatFallsSilent() {
    List<HeldLog> logs = openOnNine();

    simulation.machines().stream()
        .filter(it -> it.zone().equals(cluster.machine(1).zone()))
        .forEach(it -> it.node().pause(ofSeconds(10)));
    logs.forEach(SpreadJudgeTest::append);
    simulation.runFor(ofMillis(3_500));

    assertThat(logs).allMatch(it -> it.tip().last() == START + 1);
  }

  /** D2663. */
  @Test
  void postsFromWhileAZoneWasCutOffAreSpreadBeforeAllIsWell() {
    List<HeldLog> logs = openOnNine();
    Machine holder = cluster.machine(0);
    List<Machine> zone = List.of(cluster.machine(1), cluster.machine(4), cluster.machine(7));
    var cut = simulation.network().isolate(zone.toArray(Machine[]::new));
    simulation.runFor(ofSeconds(4));
    logs.forEach(SpreadJudgeTest::append);
    simulation.runFor(ofSeconds(2));
    assertThat(logs).allMatch(it -> it.tip().last() == START + 1);

    zone.forEach(it -> it.hangDisk(ofSeconds(8)));
    cut.heal();
    simulation.runFor(ofSeconds(6));
    assertThat(isAllWell()).isFalse();
    simulation.runUntil(ofSeconds(30), this::isAllWell);

    IntStream.range(0, ROOMS).forEach(it -> judge(holder, "room/r" + it, START + 1));
    assertThat(narrow).isEmpty();
  }

  /** D2664. */
  @ParameterizedTest
  @ValueSource(ints = {1_200, 2_000, 2_500})
  void aPauseOfAWholeZoneMakesNoCommitNarrow(int millis) {
    List<HeldLog> logs = openOnNine();
    onAcknowledged = (id, last) -> judge(cluster.machine(0), "room/" + id, last);

    List.of(1, 4, 7).forEach(node -> cluster.machine(node).node().pause(ofMillis(millis)));
    logs.forEach(SpreadJudgeTest::append);
    simulation.runFor(ofSeconds(4));

    assertThat(judged).isEqualTo(ROOMS);
    assertThat(narrow).isEmpty();
  }

  /** D2663. The disks go on at various moments of the spares' rounds. Node 0 is the holder. */
  @ParameterizedTest
  @CsvSource({"1, 12000", "1, 12300", "1, 12600", "0, 12000", "0, 12500", "4, 20000"})
  void postsFromBesideHungDisksAreSpreadBeforeAllIsWell(int restarts, int millis) {
    List<HeldLog> logs = openOnNine();
    long hangsUntil = simulation.now() + ofMillis(millis).toNanos();
    List.of(1, 4, 7).forEach(node -> cluster.machine(node).hangDisk(ofMillis(millis)));
    for (int round = 0; round < 3; round++) {
      logs.forEach(SpreadJudgeTest::append);
      simulation.runFor(ofSeconds(2));
    }
    List<Long> lasts = logs.stream().map(it -> it.tip().last()).toList();
    assertThat(lasts).containsOnly(START + 3);

    for (int node : List.of(0, 3, 5, 8).subList(0, restarts)) {
      cluster.machine(node).crash();
      cluster.machine(node).start();
    }
    simulation.runUntil(ofSeconds(30), () -> simulation.now() > hangsUntil && isAllWell());

    IntStream.range(0, ROOMS)
        .forEach(it -> judge(cluster.machine(2), "room/r" + it, lasts.get(it)));
    assertThat(narrow).isEmpty();
  }

  /** D2663. Nothing is narrow beside one slow node, though its spares are never done. */
  @Test
  void allIsWellBesideOneSlowHome() {
    List<HeldLog> logs = openOnNine();
    link.starve(cluster.machine(1), ofMillis(150));

    for (int round = 0; round < 25; round++) {
      logs.forEach(SpreadJudgeTest::append);
      simulation.runFor(ofMillis(200));

      assertThat(isAllWell()).isTrue();
    }
  }

  private boolean isAllWell() {
    return simulation.machines().stream()
        .map(Machine::node)
        .allMatch(
            it ->
                it.part(LogProtocol.class).whenReady().isDone()
                    && it.part(LogService.class).status().seatsMerging() == 0);
  }

  private List<HeldLog> openOnNine() {
    cluster = new SimulatedCluster(simulation, SHARDS, ofSeconds(10), this::declare);
    start(9);
    return openAll(cluster.machine(0), IntStream.range(0, ROOMS).mapToObj(it -> "r" + it).toList());
  }

  private static void append(HeldLog log) {
    log.append(0, new byte[1], 0, 1);
    log.release();
  }

  private void slowDown(Machine machine, Random random) {
    link.starve(machine, ofMillis(random.nextInt(10, 60)));
  }

  private void fail(Machine machine, Random random, List<HeldLog> logs) {
    Duration time = ofSeconds(random.nextBoolean() ? 3 : 15);
    switch (random.nextInt(4)) {
      case 0 -> link.starve(machine, ofMillis(random.nextInt(100, 3_000)));
      case 1 -> machine.hangDisk(time);
      case 2 -> machine.crash();
      default -> slowDown(machine, random);
    }
    for (long end = simulation.now() + time.toNanos(); simulation.now() < end; ) {
      append(logs.get(random.nextInt(ROOMS)));
      simulation.runFor(ofMillis(random.nextInt(150)));
    }
    if (!machine.isRunning()) {
      machine.start();
    }
  }

  private void judge(Machine holder, String name, long last) {
    View view = holder.node().view().orElseThrow();
    Group group = view.group(view.shardOf(name));
    List<Machine> disks =
        group.places().stream()
            .map(simulation::machine)
            .filter(it -> lastOn(it, name) >= last)
            .toList();
    long inOneZone =
        Collections.max(disks.stream().collect(groupingBy(Machine::zone, counting())).values());
    if (disks.size() - inOneZone < 2) {
      narrow.add(name + " at " + last + " is only on " + disks);
    }
    besideAHome += disks.stream().map(Machine::name).toList().containsAll(group.homes()) ? 0 : 1;
    judged++;
  }

  private static long lastOn(Machine machine, String name) {
    return LogDisk.of(machine).entry(name, SHARDS).head().chain() instanceof Chain chain
        ? chain.newest().last()
        : 0;
  }
}
