package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class OwnFavourTest {
  @Test
  void aThreadWhoseRoundsWaitForACoreHasALargerShareUntilTheyEnd() throws Exception {
    assumeTrue(Libc.isAtHand() && Runtime.getRuntime().availableProcessors() > 1);
    var rounds = new FutureTask<>(OwnFavourTest::runRoundsInACrowd);
    Thread.ofPlatform().start(rounds);
    assumeTrue(rounds.get(), "It takes CAP_SYS_NICE");
  }

  private static boolean runRoundsInACrowd() {
    int id = LinuxThreads.idOfCaller();
    int ordinary = LinuxThreads.niceness(id);
    LinuxThreads.setNiceness(id, ordinary - 1);
    if (LinuxThreads.niceness(id) == ordinary) {
      return false;
    }
    LinuxThreads.setNiceness(id, ordinary);
    var isOver = new AtomicBoolean();
    for (int i = 0; i < 3 * Runtime.getRuntime().availableProcessors(); i++) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (!isOver.get()) {
                  Thread.onSpinWait();
                }
              });
    }
    try (var favour = new OwnFavour()) {
      for (int round = 0; round < 500 && LinuxThreads.niceness(id) == ordinary; round++) {
        long began = System.nanoTime();
        while (System.nanoTime() - began < 20_000_000) {
          Thread.onSpinWait();
        }
        favour.onRound(began);
      }
      assertThat(LinuxThreads.niceness(id)).isLessThan(ordinary);
    } finally {
      isOver.set(true);
    }
    assertThat(LinuxThreads.niceness(id)).isEqualTo(ordinary);
    return true;
  }
}
