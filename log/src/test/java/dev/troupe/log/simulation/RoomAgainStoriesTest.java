package dev.troupe.log.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.state.disk.MemoryStorage.Condition;
import org.junit.jupiter.api.Test;

/** D3006. A disk that was full to the last byte has room again, and nobody writes. */
class RoomAgainStoriesTest extends RecordsStories {
  @Test
  void itsNodeSoonSaysThatItWorks() {
    start(5);
    Machine full = seats().getFirst();
    HeldLog log = open(seats().getLast(), ID);
    post(log, 1, 1);
    simulation.runFor(ofSeconds(20));
    LogDisk disk = LogDisk.of(full);
    disk.become(Condition.FULL);
    disk.setNearlyFull(true);
    simulation.runUntil(ofSeconds(90), () -> isFailing(full)); // It has failed to seal that post.
    simulation.runFor(ofSeconds(10));
    assertThat(isFailing(full)).isTrue();

    disk.become(Condition.SOUND);
    disk.setNearlyFull(false);
    simulation.runFor(ofSeconds(4));

    assertThat(isFailing(full)).isFalse();
  }

  private static boolean isFailing(Machine machine) {
    return machine.node().part(LogService.class).status().diskFailing();
  }
}
