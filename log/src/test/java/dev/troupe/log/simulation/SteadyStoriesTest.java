package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.HedgeBudget;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.log.runtime.DurableKind;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.store.PackedDigests;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Being late makes no more work, and the work in flight returns to what it was. */
class SteadyStoriesTest extends BusyLogs {
  SteadyStoriesTest() {
    super(1);
  }

  /**
   * D1260. In some runs one seat is silent for seconds while it seals, and is rightly replaced.
   * Each time adds 0.2 requests to that run's commits, so the limit is on the sum of many runs.
   */
  @Test
  void whenAllSeatsAreBehindCommitsAreNotSentToAllFive() {
    int allRequests = 0;
    int allCommits = 0;
    for (int seed = 1; seed <= 12; seed++) {
      var run = new BusyLogs(seed);
      run.start(5);
      List<HeldLog> logs = run.openMany(500);
      run.simulation.machines().forEach(machine -> LogDisk.limit(machine, 400_000));
      run.countMessages();

      run.postWheneverStored(logs, 1_000, ofSeconds(20));

      assertThat(run.commits).as("seed %d", seed).hasSizeGreaterThan(4 * logs.size());
      assertThat(run.requests).as("seed %d", seed).isLessThan(4 * run.commits.size());
      allRequests += run.requests;
      allCommits += run.commits.size();
      run.awaitCalm(logs);
    }
    assertThat(allRequests).isLessThan((int) (3.33 * allCommits));
  }

  @Test
  void aSeatWhoseDiskHangsIsPassedOverAlsoBeyondTheBudget() {
    start(5);
    List<HeldLog> logs = openMany(2_000);
    cluster.machine(1).hangDisk(ofSeconds(8));

    logs.forEach(log -> append(log, 10));
    simulation.runFor(ofSeconds(2));

    assertThat(logs).allMatch(log -> log.tip().last() == START + 1);
  }

  @Test
  void aCommitDoesNotWaitForASeatThatKeepsEarlierOnesWaiting() {
    start(5);
    List<HeldLog> withIt = homedOn(cluster.machine(1), openMany(100));
    simulation.runFor(ofSeconds(5));
    withIt.forEach(log -> post(log, 1, 1));
    long usual = nanosToCommit(withIt.get(0));

    cluster.machine(1).hangDisk(ofMillis(400));
    long first = nanosToCommit(withIt.get(1));
    long second = nanosToCommit(withIt.get(2));

    assertThat(first).isGreaterThan(usual + LogTiming.SOONEST_HEDGE.toNanos());
    assertThat(second).isLessThan(usual + LogTiming.SOONEST_HEDGE.toNanos());
  }

  private long nanosToCommit(HeldLog log) {
    long began = simulation.now();
    long offset = append(log, 10);
    while (log.tip().last() < offset) {
      simulation.runFor(ofMillis(1));
    }
    return simulation.now() - began;
  }

  /** D2000. */
  @Test
  void commitsWaitOnlyOnceForAZoneThatFallsSilent() {
    start(9);
    List<HeldLog> logs = openMany(1_000);
    simulation.runFor(ofSeconds(5));

    simulation.network().isolate(cluster.machine(2), cluster.machine(5), cluster.machine(8));
    logs.forEach(log -> append(log, 10));
    simulation.runFor(LogTiming.LATEST_STALL.plus(LogTiming.SLOWEST_RETRY).plusMillis(100));

    assertThat(logs).allMatch(log -> log.tip().last() == START + 1);
  }

  /** D1400. Each commit that a home is spared makes work for it later. */
  @Test
  void aHomeThatIsOftenALittleLateStillGetsEachCommit() {
    start(5);
    List<HeldLog> logs = openMany(400);
    simulation.runFor(ofSeconds(5));
    List<HeldLog> withIt = homedOn(cluster.machine(1), logs);
    int[] toIt = {0};
    countMessages();
    link.watchSendsTo(
        cluster.machine(1),
        message -> toIt[0] += message instanceof LogMessage.Requests it ? it.all().size() : 0);

    for (int round = 0; round < 500; round++) {
      if (round % 10 == 0) {
        cluster.machine(1).hangDisk(ofMillis(90));
      }
      withIt.subList(round % 10 * 10, round % 10 * 10 + 10).forEach(log -> append(log, 10));
      simulation.runFor(ofMillis(10));
    }
    awaitCalm(logs);

    assertThat(toIt[0]).isEqualTo(commits.size());
    assertThat(requests - 3 * commits.size()).isLessThan(HedgeBudget.BURST + requests / 100);
  }

  /** A round may wait longer than a commit's own limit, as long as enough seats work on it. */
  @Test
  void aSeatThatFallsSilentWhileRoundsAreSlowCostsNoName() {
    silenceASeatBesideDisksOf(200_000);
  }

  @Test
  void norDoesItOnDisksThatAreHalfAsFast() {
    silenceASeatBesideDisksOf(100_000);
  }

  /** The disks work all the time, but one message of commits takes them over 5 s. */
  @Test
  @KnownBug("D1670")
  void aBurstOnDisksThatAreSlowerStillCostsNoName() {
    start(5);
    List<HeldLog> logs = openMany(300);
    simulation.machines().forEach(machine -> LogDisk.limit(machine, 10_000));

    logs.forEach(log -> append(log, 1_000));
    simulation.runFor(ofSeconds(60));

    assertThat(logs).allMatch(log -> log.tip().last() == START + 1);
  }

  private void silenceASeatBesideDisksOf(int bytesASecond) {
    start(5);
    List<HeldLog> logs = openMany(300);
    simulation.machines().forEach(machine -> LogDisk.limit(machine, bytesASecond));
    postWheneverStored(logs, 1_000, ofSeconds(15));
    Predicate<HeldLog> isSlow = log -> log.backlogNanos() > ofMillis(750).toNanos();
    for (int second = 0; second < 15 && logs.stream().noneMatch(isSlow); second++) {
      postWheneverStored(logs, 1_000, ofSeconds(1));
    }
    assertThat(logs).anyMatch(isSlow);

    var cut = simulation.network().isolate(cluster.machine(1));
    long[] before = logs.stream().mapToLong(log -> log.tip().last()).toArray();
    postWheneverStored(logs, 1_000, ofSeconds(15));

    assertThat(IntStream.range(0, before.length))
        .allMatch(it -> logs.get(it).tip().last() > before[it] + 1);
    cut.heal();
    awaitCalm(logs);
  }

  /** D1261. The longer stall outlasts the copies' place in line. */
  @ParameterizedTest
  @ValueSource(ints = {800, 4_000})
  void aLateThirdSeatCatchesUpWithoutAMerge(int stallMillis) {
    start(3);
    List<HeldLog> logs = new ArrayList<>(openMany(100));
    logs.add(open(cluster.machine(0), ID));
    simulation.runFor(ofSeconds(5));
    countMessages();
    recordBytes = 10_000;

    cluster.machine(2).hangDisk(ofMillis(stallMillis));
    for (int round = 0; round < 5; round++) {
      logs.subList(0, 100).forEach(log -> append(log, recordBytes));
      post(logs.getLast(), 1, 1);
    }
    simulation.runFor(ofSeconds(10));

    assertThat(comparisons).isZero();
    awaitCalm(logs);
    cluster.machine(0).crash();
    cluster.machine(1).crash();
    assertThat(read(cluster.machine(2), logs.getLast().tip())).isEqualTo(numbers(1, 5));
  }

  /** D1262. */
  @Test
  void seatsThatDeclineAreNotAskedAgainByEveryCommit() {
    start(3);
    List<HeldLog> logs = openMany(2_000);
    List<Machine> full = simulation.machines().subList(1, 3);
    full.forEach(machine -> LogDisk.of(machine).become(Condition.FULL));
    countMessages();

    logs.forEach(log -> append(log, 10));
    simulation.runFor(ofSeconds(2));
    assertThat(requests).isLessThan((int) (3.5 * logs.size()));

    full.forEach(machine -> LogDisk.of(machine).become(Condition.SOUND));
    simulation.runFor(ofMillis(2_500));
    assertThat(logs).allMatch(log -> log.tip().last() == START + 1);
  }

  /** D1263. */
  @Test
  void commitsOvertakeTheMergesOfASeatThatComesBackEmpty() {
    cluster = new SimulatedCluster(simulation, 64, ofMinutes(10), this::declare);
    start(3);
    List<HeldLog> logs = openMany(6_000);
    cluster.machine(2).crash();
    cluster.machine(2).emptyDisk();
    simulation.machines().forEach(machine -> LogDisk.slowRows(machine, ofNanos(100_000), link));
    cluster.machine(2).start();

    Duration longest = Duration.ZERO;
    for (int post = 0; post < 300; post++) {
      HeldLog log = logs.get(post);
      long began = simulation.now();
      append(log, 10);
      simulation.runUntil(ofSeconds(5), () -> log.tip().last() > START);
      Duration took = ofNanos(simulation.now() - began);
      longest = took.compareTo(longest) > 0 ? took : longest;
      simulation.runFor(ofMillis(50));
    }

    assertThat(longest).isLessThan(ofMillis(200));
    awaitCalm(logs);
    assertThat(LogDisk.of(cluster.machine(2)).entries()).hasSize(logs.size());
  }

  /** A node of a large cluster is the heir of few seats, so their pages follow each other. */
  @Test
  void aLargeShardIsMergedInFewRoundTrips() {
    cluster = new SimulatedCluster(simulation, 1, ofMinutes(10), this::declare);
    start(3);
    List<HeldLog> logs = openMany(5_000);
    cluster.machine(2).crash();
    cluster.machine(2).emptyDisk();
    countMessages();

    cluster.machine(2).start();
    simulation.runUntil(ofSeconds(60), () -> comparisons > 0);
    awaitCalm(logs);

    assertThat(LogDisk.of(cluster.machine(2)).entries()).hasSize(logs.size());
    assertThat(comparisons).as("of three seats with two sources each").isLessThan(100);
  }

  @Test
  void afterARestartOfAllOneSeatComparesWithAllAndTheOthersWithThatOne() {
    cluster = new SimulatedCluster(simulation, 1, ofMinutes(10), this::declare);
    start(5);
    List<HeldLog> logs = openMany(5_000);
    simulation.machines().forEach(Machine::crash);
    var compared = new int[1];
    link.watch(
        message -> {
          if (message instanceof LogMessage.Compare page) {
            compared[0] += PackedDigests.unpack(page.known()).size();
          }
        });

    simulation.machines().forEach(Machine::start);
    cluster.awaitReady();
    simulation.runUntil(
        ofSeconds(10), () -> simulation.machines().stream().allMatch(BusyLogs::isCalm));

    assertThat(simulation.machines())
        .allMatch(it -> LogDisk.of(it).entries().size() == logs.size());
    assertThat(compared[0]).isBetween(4 * logs.size(), 8 * logs.size());
  }

  /** D1430. On busy nodes each message waits, and a zone may die at any moment. */
  @Test
  void anHeirVotesSoonThoughAllItsMessagesAreLate() {
    cluster = new SimulatedCluster(simulation, 1, ofSeconds(10), this::declare);
    start(6);
    openMany(12_000);
    List<Machine> seats = seats();
    seats.getFirst().retire();
    Machine heir =
        simulation.machines().stream().filter(it -> !seats.contains(it)).findFirst().orElseThrow();
    LogProtocol protocol = heir.node().part(LogProtocol.class);
    link.starve(heir, ofMillis(300));

    simulation.runUntil(ofSeconds(30), () -> protocol.condition().withoutVote() > 0);

    simulation.runUntil(ofSeconds(10), () -> protocol.condition().withoutVote() == 0);
  }

  /** D1430. A log's first offset is far from 0, which says nothing of its size. */
  @Test
  void anEmptyHomeFetchesManyShortHistoriesAtOnce() {
    cluster = new SimulatedCluster(simulation, 1, ofMinutes(10), this::declare);
    start(3);
    List<HeldLog> logs = openMany(1_000);
    postWheneverStored(logs, 100, ofMillis(200));
    cluster.machine(2).crash();
    cluster.machine(2).emptyDisk();
    int[] open = {0, 0};
    link.watch(
        message -> {
          open[0] += message instanceof LogMessage.Asked ? 1 : 0;
          open[0] -= message instanceof LogMessage.Replied ? 1 : 0;
          open[1] = Math.max(open[0], open[1]);
        });

    cluster.machine(2).start();
    simulation.runUntil(ofSeconds(60), () -> open[1] > 0);
    awaitCalm(logs);

    assertThat(open[1]).isGreaterThan(200);
  }

  /** D1265. */
  @Test
  void theKeysOfOpeningsWaitForSeatsThatAreBehind() {
    keysFor = ofMinutes(2);
    start(3);
    List<HeldLog> logs = openMany(400);
    logs.forEach(log -> append(log, 10));
    simulation.runFor(ofSeconds(5));
    simulation.machines().forEach(machine -> LogDisk.slowRows(machine, ofMillis(50), link));

    DurableKind<?> kind = kind(cluster.machine(0));
    var keys =
        IntStream.range(0, logs.size())
            .mapToObj(it -> kind.recentKeys("r" + it, logs.get(it).tip(), 100, _ -> true))
            .toList();
    simulation.runFor(ofSeconds(6));
    assertThat(keys).anyMatch(read -> !read.isDone());
    simulation.runFor(ofSeconds(60));

    assertThat(keys).allMatch(read -> read.state() == Future.State.SUCCESS);
  }

  /** T2090. */
  @Test
  void aBusyLogHasItsKeysLongBeforeTheQuietOnesThatWereOpenedAfterIt() {
    keysFor = ofMinutes(2);
    start(3);
    List<HeldLog> logs = openMany(8_000);
    post(logs.getFirst(), 4, 1_000);
    logs.forEach(log -> append(log, 10));
    simulation.runFor(ofSeconds(5));
    simulation.machines().forEach(machine -> LogDisk.slowRows(machine, ofMillis(1), link));

    DurableKind<?> kind = kind(cluster.machine(0));
    var keys =
        IntStream.range(0, logs.size())
            .mapToObj(it -> kind.recentKeys("r" + it, logs.get(it).tip(), 10_000, _ -> true))
            .toList();

    assertThat(cluster.await(keys.getFirst())).hasSizeGreaterThanOrEqualTo(4_000);
    assertThat(keys.stream().filter(read -> !read.isDone()).count()).isGreaterThan(100);
  }

  /** D1266. */
  @Test
  void readsOfAGroupThatIsDownHoldUpNoOthers() {
    start(7);
    List<Machine> homes = seats().subList(0, 3);
    Machine reader =
        simulation.machines().stream().filter(it -> !homes.contains(it)).findFirst().orElseThrow();
    View view = reader.node().view().orElseThrow();
    String other =
        IntStream.range(0, 100)
            .mapToObj(it -> "r" + it)
            .filter(
                id ->
                    view.group(view.shardOf("room/" + id))
                        .seats()
                        .subList(0, 3)
                        .contains(reader.name()))
            .findFirst()
            .orElseThrow();
    List<HeldLog> logs = openAll(reader, List.of(ID, other));
    logs.forEach(log -> post(log, 3, 1));
    simulation.runFor(ofSeconds(5));
    homes.forEach(Machine::crash);
    simulation.runFor(ofSeconds(5));

    Collections.nCopies(1_000, logs.getFirst().tip())
        .forEach(
            tip -> {
              var _ = kind(reader).read(ID, tip, 0, tip.last(), 1_000);
            });
    var page = kind(reader).read(other, logs.getLast().tip(), 0, START + 3, 1_000);
    simulation.runFor(ofSeconds(1));

    assertThat(page).isCompleted();
  }

  @Test
  void theBacklogIsThatOfTheQuickestQuorum() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    cluster.machine(2).hangDisk(ofSeconds(3));
    post(log, 10, 1);
    assertThat(log.backlogNanos()).isZero();

    cluster.machine(1).hangDisk(ofSeconds(2));
    append(log, 10);
    simulation.runFor(ofSeconds(1));
    assertThat(ofNanos(log.backlogNanos())).isBetween(ofMillis(900), ofMillis(1_020));
    assertThat(logsOf(cluster.machine(1)).load().queues().values())
        .anyMatch(queue -> queue.depth() > 0 && queue.age().toMillis() > 900);

    awaitCalm(List.of(log));
  }

  private List<HeldLog> homedOn(Machine machine, List<HeldLog> many) {
    View view = machine.node().view().orElseThrow();
    return IntStream.range(0, many.size())
        .filter(it -> view.group(view.shardOf("room/r" + it)).homes().contains(machine.name()))
        .mapToObj(many::get)
        .toList();
  }
}
