package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.Volumes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bytes that change in the volumes of running nodes. */
class ChangedBitsStoriesTest extends RecordsStories {
  private static final int POSTS = 300;

  /** D2030. */
  @Test
  void changesOnAllThreeDisksLoseNothingAndEachIsMended() {
    recordBytes = 1_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, POSTS, 1);
    simulation.runFor(ofMinutes(2));

    for (int round = 0; round < 3; round++) {
      for (int node = 0; node < 3; node++) {
        spoil(cluster.machine(node), (node + round) % 3);
      }
      for (Machine reader : simulation.machines()) {
        assertThat(read(reader, log.tip())).isEqualTo(numbers(1, POSTS));
        simulation.runFor(ofSeconds(3));
      }
    }

    assertThat(simulation.machines())
        .allMatch(it -> LogDisk.of(it).lastSetAside() == Storage.SetAside.NEVER);
  }

  /** It clears a record's number in one third of the log, wherever that lies by now. */
  private static void spoil(Machine machine, int third) {
    Volumes volumes = LogDisk.of(machine).volumes();
    byte[] number = ByteBuffer.allocate(Long.BYTES).putLong(50 + 100L * third).array();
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
