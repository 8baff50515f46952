package dev.troupe.log.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.runtime.Tip;
import dev.troupe.state.disk.Segments;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.Table;
import dev.troupe.state.disk.Volumes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that change in the volumes of running nodes. */
class ChangedBitsStoriesTest extends RecordsStories {
  private static final int POSTS = 300;

  /** D2030. */
  @Test
  void changesOnAllThreeDisksLoseNothingAndEachIsMended() {
    HeldLog log = longLog();

    for (int round = 0; round < 3; round++) {
      for (int node = 0; node < 3; node++) {
        spoil(cluster.machine(node), 50 + 100 * ((node + round) % 3));
      }
      for (Machine reader : simulation.machines()) {
        assertThat(read(reader, log.tip())).isEqualTo(numbers(1, POSTS));
        simulation.runFor(ofSeconds(3));
      }
    }

    assertThat(simulation.machines())
        .allMatch(it -> LogDisk.of(it).lastSetAside() == Storage.SetAside.NEVER);
  }

  /** D2662. */
  @Test
  void neighboursThatHaveChangedOnDifferentDisksAreAllKept() {
    HeldLog log = longLog();

    for (int node = 0; node < 3; node++) {
      spoil(cluster.machine(node), 150 + node);
    }

    assertThat(read(cluster.machine(0), log.tip())).isEqualTo(numbers(1, POSTS));
    simulation.runFor(ofSeconds(10));
    assertThat(lostRecords()).isEmpty();
  }

  /** D2662. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPostWithNoSoundCopyGoesAloneAndStaysOnRecordUntilAccepted(boolean isOneDiskReplaced) {
    HeldLog log = longLog();
    List<Long> others = numbers(1, POSTS).stream().filter(it -> it != 150).toList();

    simulation.machines().forEach(it -> spoil(it, 150));
    if (isOneDiskReplaced) {
      cluster.machine(2).crash();
      LogDisk.of(cluster.machine(2)).setAside();
      cluster.machine(2).start();
      cluster.awaitReady();
    }

    assertThat(read(cluster.machine(0), log.tip())).isEqualTo(others);
    simulation.runFor(ofSeconds(10));
    post(log, 1, 1);
    restartAll();
    assertThat(lostRecords()).containsOnly("room/lobby at " + (START + 150));

    simulation.machines().forEach(it -> it.node().part(LogService.class).acceptLostRecords());
    simulation.runFor(ofSeconds(1));
    restartAll();
    assertThat(lostRecords()).isEmpty();
  }

  /** D2662. With a restart, the start that repairs is not the one that has found the damage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void volumesThatGoMissingLongAfterARestoreAreOnRecord(boolean isRestarted) {
    var _ = longLog();
    restoreAll(_ -> {});
    post(open(cluster.machine(0), ID), 1, 1);
    assertThat(lostRecords()).isEmpty();

    simulation.machines().forEach(Machine::crash);
    for (Machine machine : simulation.machines()) {
      deleteVolumes(machine);
      if (isRestarted) {
        machine.start();
        simulation.runFor(ofSeconds(3));
        machine.crash();
      }
    }
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(30));

    assertThat(lostRecords()).anyMatch(it -> it.startsWith("room/lobby at "));
  }

  /** D2662. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupWithoutItsVolumesIsSeenToBeDamaged(boolean lacksThem) {
    var _ = longLog();

    restoreAll(lacksThem ? ChangedBitsStoriesTest::deleteVolumes : _ -> {});

    assertThat(simulation.machines())
        .allMatch(it -> it.node().part(LogService.class).hasFoundShortVolumes() == lacksThem);
    assertThat(lostRecords().isEmpty()).isEqualTo(!lacksThem);
  }

  /** D2582. The posts lie in the volumes, which are sound on all three disks. */
  @Test
  void aChangedPageInEachJournalLosesNoEarlierPost() {
    var _ = longLog();
    post(open(cluster.machine(0), "other"), 20, 1);
    simulation.machines().forEach(Machine::kill);

    simulation.machines().forEach(ChangedBitsStoriesTest::spoilJournal);
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(40));
    SavingNode.acceptAnyLoss(simulation);
    simulation.runFor(ofSeconds(10));

    Tip tip = open(cluster.machine(0), ID).tip();
    assertThat(read(cluster.machine(0), tip)).isEqualTo(numbers(1, POSTS));
  }

  /** D2582. One has lost the room's head, and each of the others another of its runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostRowsInEachTableLoseNoPost(boolean areRunning) {
    var _ = longLog();
    if (!areRunning) {
      simulation.machines().forEach(Machine::crash);
    }

    for (int node = 0; node < 3; node++) {
      LogDisk disk = LogDisk.of(cluster.machine(node));
      byte kind = node == 0 ? (byte) 'h' : Table.PILED_UP;
      List<byte[]> keys = new ArrayList<>();
      disk.scan(new byte[] {kind}, new byte[] {(byte) (kind + 1)}, (key, _) -> keys.add(key));
      disk.loseRow(node == 2 ? keys.getLast() : keys.getFirst());
    }
    simulation.machines().stream().filter(it -> !it.isRunning()).forEach(Machine::start);
    simulation.runFor(ofSeconds(40));
    SavingNode.acceptAnyLoss(simulation);
    simulation.runFor(ofSeconds(10));

    assertThat(simulation.machines())
        .allMatch(it -> LogDisk.of(it).lastSetAside() == Storage.SetAside.AS_DAMAGED);
    Tip tip = open(cluster.machine(0), ID).tip();
    assertThat(read(cluster.machine(0), tip)).isEqualTo(numbers(1, POSTS));
  }

  /** It changes a bit of the other room's name in each segment that has it. */
  private static void spoilJournal(Machine machine) {
    Segments segments = LogDisk.of(machine).segments();
    for (int segment : segments.list()) {
      byte[] all = segments.read(segment);
      int at = new String(all, ISO_8859_1).indexOf("room/other");
      if (at >= 0) {
        all[at] ^= 1;
        segments.write(segment, 0, ByteBuffer.wrap(all));
      }
    }
  }

  private void restoreAll(Consumer<Machine> beforeItsStart) {
    simulation.machines().forEach(Machine::kill);
    simulation.machines().forEach(Machine::backUpDisk);
    simulation.machines().forEach(Machine::restoreOldDisk);
    simulation.machines().forEach(beforeItsStart);
    clusterName = "second";
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(40));
    SavingNode.acceptAnyLoss(simulation);
    simulation.runFor(ofSeconds(10));
  }

  private static void deleteVolumes(Machine machine) {
    Volumes volumes = LogDisk.of(machine).volumes();
    assertThat(volumes.sizes()).isNotEmpty();
    List.copyOf(volumes.sizes().keySet()).forEach(volumes::delete);
  }

  private HeldLog longLog() {
    recordBytes = 1_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, POSTS, 1);
    simulation.runFor(ofMinutes(2));
    return log;
  }

  private void restartAll() {
    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::start);
    cluster.awaitReady();
    simulation.runFor(ofSeconds(10));
  }

  private List<String> lostRecords() {
    return simulation.machines().stream()
        .flatMap(it -> it.node().part(LogService.class).lostRecords().stream())
        .toList();
  }

  /** It clears a record's number, wherever that lies by now. */
  private static void spoil(Machine machine, long record) {
    Volumes volumes = LogDisk.of(machine).volumes();
    byte[] number = ByteBuffer.allocate(Long.BYTES).putLong(record).array();
    int[] found = {0};
    volumes
        .sizes()
        .forEach(
            (volume, size) -> {
              byte[] all = volumes.read(volume, new Volumes.Range(0, size));
              for (int at = 0; at + 2 * Long.BYTES <= size; at++) {
                if (Arrays.equals(all, at, at + Long.BYTES, number, 0, Long.BYTES)) {
                  volumes.wipe(volume, List.of(new Volumes.Range(at, Long.BYTES)));
                  found[0]++;
                }
              }
            });
    assertThat(found[0]).as("copies on " + machine).isPositive();
  }
}
