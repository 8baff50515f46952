package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class SlotWatchTest {
  private static final long IN_A_TASK = 7;

  private final SlotWatch watch = new SlotWatch();

  /** R1000. It lost its slot after ten looks, so starved cores got ever more threads. */
  @Test
  void aWorkerThatWaitsForACoreIsNotStuck() {
    lookAgain(30, _ -> 500);

    assertThat(watch.stuckLooks()).isOne();
    assertThat(watch.lacksCore()).isTrue();
  }

  @Test
  void oneThatComputesIs() {
    lookAgain(10, look -> 500 + look);

    assertThat(watch.stuckLooks()).isEqualTo(10);
    assertThat(watch.lacksCore()).isFalse();
  }

  @Test
  void soIsOneWhoseTimeIsUnknown() {
    lookAgain(10, _ -> 0);

    assertThat(watch.stuckLooks()).isEqualTo(10);
  }

  @Test
  void noWaitIsExcusedForEver() {
    lookAgain(SlotWatch.MOST_LOOKS_EXCUSED + 10, _ -> 500);

    assertThat(watch.stuckLooks()).isEqualTo(10);
  }

  private void lookAgain(int looks, IntToLongFunction cpuAtLook) {
    watch.startAt(IN_A_TASK);
    for (int look = 0; look < looks; look++) {
      long cpu = cpuAtLook.applyAsLong(look);
      watch.look(IN_A_TASK, () -> cpu);
    }
  }
}
