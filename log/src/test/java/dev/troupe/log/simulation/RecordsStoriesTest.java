package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.View;
import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.log.runtime.DurableKind;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.Listed;
import dev.troupe.log.runtime.LogRecord;
import dev.troupe.log.runtime.Tip;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.Expiring;
import dev.troupe.log.store.OpenStore;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log's records under chosen faults. */
class RecordsStoriesTest extends RecordsStories {
  @Test
  void aSuccessorHasTheEpochTheRecordsAndTheRecentKeys() {
    keysFor = ofSeconds(75);
    start(5);
    HeldLog first = open(cluster.machine(0), ID);
    post(first, 3, 1);
    for (int commit = 0; commit < 15; commit++) {
      simulation.runFor(ofSeconds(5));
      post(first, 1, commit < 13 ? 1_000 : 10_000);
    }
    cluster.machine(0).crash();
    simulation.runFor(ofMinutes(2));

    Tip tip = open(cluster.machine(1), ID).tip();

    assertThat(tip.epoch()).isEqualTo(first.tip().epoch());
    assertThat(tip.keySeed()).isEqualTo(first.tip().keySeed());
    assertThat(read(cluster.machine(2), tip)).isEqualTo(numbers(1, 33_003));
    assertThat(cluster.await(kind(cluster.machine(1)).recentKeys(ID, tip, 100_000, _ -> true)))
        .allMatch(it -> it.offset() == START + it.key() && it.payload().length() == 0)
        .map(LogRecord::key)
        .isEqualTo(numbers(4, 33_003));
  }

  /** T661. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysAreFoundBehindAnyNumberOfStepsOfAllClocks(boolean moves) {
    keysFor = ofSeconds(75);
    start(3);
    simulation.runFor(ofSeconds(80));
    HeldLog log = open(cluster.machine(0), ID);
    for (int step = 1; step <= 20; step++) {
      post(log, 1, 1);
      for (Machine machine : simulation.machines()) {
        clockErrors.put(machine, ofMinutes(2L * step));
      }
      simulation.runFor(ofSeconds(step % 3));
      log = moves ? open(cluster.machine(step % 3), ID) : log;
    }

    assertThat(cluster.await(kind(cluster.machine(1)).recentKeys(ID, log.tip(), 100, _ -> true)))
        .map(LogRecord::key)
        .isEqualTo(numbers(1, 20));
  }

  /** T683. */
  @Test
  void keysBeforeASilenceAreNotReadBack() {
    keysFor = ofSeconds(60);
    start(5);
    HeldLog first = open(cluster.machine(0), ID);
    post(first, 3, 1);
    simulation.runFor(ofSeconds(61));
    post(first, 2, 10_000);
    cluster.machine(0).crash();
    simulation.runFor(ofMinutes(2));

    Tip tip = open(cluster.machine(1), ID).tip();

    assertThat(read(cluster.machine(2), tip)).isEqualTo(numbers(1, 20_003));
    assertThat(cluster.await(kind(cluster.machine(1)).recentKeys(ID, tip, 100_000, _ -> true)))
        .allMatch(it -> it.offset() == START + it.key() && it.payload().length() == 0)
        .map(LogRecord::key)
        .isEqualTo(numbers(4, 20_003));
  }

  @Test
  void aGroupOfThreeTakesRecordsOnTwoDisksAndTheThirdFetchesThemWhenItIsBack() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    cluster.machine(2).crash();
    post(log, 20, 2);

    cluster.machine(2).start();
    simulation.runFor(ofSeconds(15));
    cluster.machine(0).crash();
    cluster.machine(1).crash();

    assertThat(read(cluster.machine(2), log.tip())).isEqualTo(numbers(1, 40));
  }

  @Test
  void theRecordsOutliveAllNodesThatTookThem() {
    recordBytes = 130_000; // So that copying takes longer than the steps of a group.
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 200, 1);
    List<Machine> first = List.copyOf(simulation.machines());

    first.forEach(_ -> simulation.join().slowDisk(ofMinutes(60)));
    simulation.runFor(ofSeconds(20));
    for (Machine old : first) {
      simulation.then(
          old.node().part(Membership.class).leave(),
          _ -> simulation.after(Duration.ZERO, old::retire));
    }
    simulation.runUntil(ofMinutes(60), () -> first.stream().allMatch(Machine::isRetired));

    assertThat(read(seats().getFirst(), log.tip())).isEqualTo(numbers(1, 200));
  }

  @Test
  void oldRecordsLeaveTheDisksWithoutAHolderAndTheOffsetsGoOn() {
    keptFor = ofSeconds(60);
    recordBytes = 10_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 100, 1);
    simulation.runFor(ofSeconds(40));
    post(log, 5, 1);
    simulation.runFor(ofSeconds(40));
    assertThat(read(cluster.machine(1), log.tip())).isEqualTo(numbers(101, 105));

    simulation.runFor(ofSeconds(40));

    assertThat(seats()).allMatch(seat -> LogDisk.of(seat).bytes() < 1_000);
    assertThat(read(cluster.machine(1), log.tip())).isEmpty();
    HeldLog next = open(cluster.machine(1), ID);
    post(next, 2, 1);
    assertThat(next.tip().last()).isEqualTo(START + 107);
    assertThat(read(cluster.machine(2), next.tip())).isEqualTo(numbers(106, 107));
  }

  /** S241. */
  @Test
  void oneSeatWhoseClockWasAheadDoesNotHideWhatSlowSeatsHave() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 3, 1);
    deleteEarlyOn(cluster.machine(2));
    simulation.machines().subList(0, 2).forEach(it -> it.hangDisk(ofSeconds(2)));

    assertThat(read(cluster.machine(2), log.tip())).isEqualTo(numbers(1, 3));
  }

  private void deleteEarlyOn(Machine ahead) {
    ahead.crash();
    var store = new OpenStore(LogDisk.of(ahead), 1, 0, 0);
    store.sealAll();
    Entries entries = store.stripe(0);
    var rule =
        new Cutoff.Rule(
            Bytes.EMPTY, new KeptLimits(keptFor.toMillis(), KeptLimits.UNLIMITED), true);
    Expiring.all(entries, new Cutoff(keptFor.multipliedBy(2).toMillis(), List.of(rule)));
    assertThat(entries.writeChanges().changedShards().isEmpty()).isFalse();
    store.syncRows();
    ahead.start();
    simulation.runFor(ofSeconds(15));
  }

  @Test
  void aLogKeepsItsSizeAndLittleMore() {
    keptBytes = 200_000;
    recordBytes = 10_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);

    post(log, 100, 1);
    simulation.runFor(ofSeconds(3));

    assertThat(seats()).allMatch(seat -> LogDisk.of(seat).bytes() < 300_000);
    assertThat(read(cluster.machine(1), log.tip())).isEqualTo(numbers(81, 100));
  }

  @Test
  void atItsBudgetANodeHasRecordsRefusedUntilSomeHaveExpiredAndDropsNoneSooner() {
    budgetBytes = 100_000;
    keptFor = ofSeconds(30);
    recordBytes = 10_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);

    post(log, 20, 1);
    simulation.runFor(ofSeconds(3));
    assertThat(log.lacksDisk()).isTrue();
    assertThat(read(cluster.machine(1), log.tip())).isEqualTo(numbers(1, 20));

    simulation.runFor(ofSeconds(35));
    assertThat(log.lacksDisk()).isFalse();
  }

  /** S639. */
  @Test
  void theNewestRecordsOfEachLogCountAgainstTheBudgetUntilTheyExpire() {
    budgetBytes = 100_000;
    keptFor = ofSeconds(100);
    recordBytes = 10_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    IntStream.range(0, 7).forEach(it -> post(open(cluster.machine(0), "quiet " + it), 1, 1));
    post(log, 2, 1);
    simulation.runFor(ofSeconds(3));
    assertThat(log.lacksDisk()).isFalse();

    post(log, 1, 1);
    simulation.runFor(ofSeconds(3));
    assertThat(log.lacksDisk()).isTrue();

    simulation.runFor(ofSeconds(65));
    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(20));
    HeldLog next = open(cluster.machine(0), ID);
    assertThat(next.lacksDisk()).isTrue();

    simulation.runFor(ofSeconds(30));
    assertThat(next.lacksDisk()).isFalse();
  }

  @Test
  void aLogThatTakesMostOfTheBudgetIsRefusedWhileOthersAreNot() {
    budgetBytes = 1_000_000;
    recordBytes = 10_000;
    start(3);
    HeldLog noisy = open(cluster.machine(0), ID);
    HeldLog quiet = open(cluster.machine(1), "quiet");

    while (!noisy.lacksDisk()) {
      post(noisy, 1, 1);
    }
    simulation.runFor(ofSeconds(3));

    assertThat(lastNumber).isBetween(70L, 80L);
    assertThat(noisy.lacksDisk()).isTrue();
    assertThat(quiet.lacksDisk()).isFalse();
  }

  @Test
  void whatHasExpiredDoesNotCountAgainstALog() {
    budgetBytes = 1_000_000;
    keptBytes = 100_000;
    recordBytes = 10_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);

    for (int round = 0; round < 200; round++) {
      post(log, 1, 1);
      simulation.runFor(ofSeconds(2));
      assertThat(log.lacksDisk()).as("round %d", round).isFalse();
    }
  }

  @Test
  void nearlyFullDisksHaveRecordsRefusedOnlyOnceNoThreeOthersAreLeft() {
    start(5);
    HeldLog log = open(seats().get(3), ID);

    LogDisk.of(seats().get(4)).setNearlyFull(true);
    simulation.runFor(ofSeconds(3));
    assertThat(log.lacksDisk()).isFalse();

    LogDisk.of(seats().get(1)).setNearlyFull(true);
    simulation.runFor(ofSeconds(3));
    assertThat(log.lacksDisk()).isFalse();

    LogDisk.of(seats().get(2)).setNearlyFull(true);
    simulation.runFor(ofSeconds(3));
    assertThat(log.lacksDisk()).isTrue();
  }

  @Test
  void aFullHomeTakesNoRecordsAndFetchesThemOnceItHasRoom() {
    start(5);
    Machine full = seats().get(1);
    HeldLog log = open(seats().get(3), ID);
    LogDisk.of(full).setNearlyFull(true);
    simulation.runFor(ofSeconds(3));

    post(log, 20, 1);
    log = open(seats().get(3), ID);
    simulation.runFor(ofSeconds(10));
    assertThat(LogDisk.of(full).recovered().usedBytes()).isLessThan(100);

    LogDisk.of(full).setNearlyFull(false);
    simulation.runFor(ofSeconds(10));
    seats().stream().filter(it -> it != full).forEach(Machine::crash);
    assertThat(read(full, log.tip())).isEqualTo(numbers(1, 20));
  }

  @Test
  void aRestoreBeginsANewEpochAndKeepsWhatTheBackupHas() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 3, 1);
    simulation.machines().forEach(Machine::backUpDisk);
    post(log, 3, 1);

    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::restoreOldDisk);
    clusterName = "second";
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(30));
    HeldLog restored = open(cluster.machine(1), ID);
    post(restored, 1, 1);

    assertThat(restored.tip().epoch()).isNotEqualTo(log.tip().epoch());
    assertThat(restored.tip().began()).isEqualTo(START + 3);
    assertThat(read(cluster.machine(2), restored.tip())).containsExactly(1L, 2L, 3L, 7L);
  }

  /** S1022. Each home votes again before the next loses its disk, but has no blocks back. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void blocksThatAreLostWithOneDiskAfterAnotherAreOnRecord(int disks) {
    recordBytes = 100_000;
    start(5);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, 101, 1);
    simulation.runFor(ofSeconds(10));
    Machine spare = seats().getLast();

    for (Machine home : seats().subList(0, disks)) {
      home.kill();
      home.emptyDisk();
      home.start();
      var protocol = home.node().part(LogProtocol.class);
      var ready = protocol.whenReady();
      var _ = ready.thenRun(() -> home.slowDisk(ofSeconds(60)));
      cluster.await(ready);
    }
    simulation.runFor(ofSeconds(90));

    View view = spare.node().view().orElseThrow();
    assertThat(read(spare, log.tip()).size() < 101).as("lost").isEqualTo(disks == 3);
    assertThat(view.logs().unaccepted().contains(view.shardOf("room/" + ID)))
        .as("on record")
        .isEqualTo(disks == 3);
  }

  /** S1023. */
  @Test
  void aBackupIsWholeThoughEachNodeIsRemovedWhileItIsCopied() {
    backUpStoppedNodesAndRestore(ofSeconds(25));
  }

  @Test
  void itIsWholeIfNoneIsRemoved() {
    backUpStoppedNodesAndRestore(ofSeconds(2));
  }

  private void backUpStoppedNodesAndRestore(Duration copying) {
    cluster = new SimulatedCluster(simulation, 64, ofSeconds(10), this::declare);
    start(6);
    List<String> ids = IntStream.range(0, 200).mapToObj(it -> "t" + it).toList();
    ids.forEach(id -> post(open(cluster.machine(0), id), 2, 1));
    for (Machine machine : simulation.machines()) {
      simulation.runFor(ofSeconds(20));
      machine.kill();
      machine.backUpDisk();
      if (machine != simulation.machines().getLast()) {
        simulation.runFor(copying);
        machine.start();
      }
    }

    simulation.machines().stream().filter(Machine::isRunning).forEach(Machine::kill);
    simulation.machines().forEach(Machine::restoreOldDisk);
    clusterName = "second";
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(40));
    SavingNode.acceptAnyLoss(simulation);

    Machine reader = cluster.machine(0);
    assertThat(ids)
        .allMatch(
            id -> {
              Tip tip = open(reader, id).tip();
              return cluster.await(kind(reader).read(id, tip, 0, tip.last(), 50_000)).all().size()
                  == 2;
            });
  }

  @Test
  void theListsHaveEachLogWithItsEndAndItsMark() {
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    open(cluster.machine(0), "größe/2");
    post(log, 3, 1);
    log.mark(START + 2);
    simulation.runFor(ofSeconds(2));

    DurableKind<?> kind = kind(cluster.machine(1));
    List<Listed> all = new ArrayList<>();
    IntStream.range(0, kind.shards()).forEach(shard -> all.addAll(cluster.await(kind.list(shard))));

    assertThat(all)
        .noneMatch(Listed::mayHaveMore)
        .map(it -> "%s %d %d".formatted(it.id(), it.tip().last(), it.tip().mark()))
        .containsExactlyInAnyOrder("lobby 1003 1002", "größe/2 1000 1000");
  }
}
