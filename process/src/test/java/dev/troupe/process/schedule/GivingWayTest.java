package dev.troupe.process.schedule;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** O2093. */
class GivingWayTest {
  private static final int TASKS = 20_000;

  private final Scheduler scheduler = new Scheduler("test", 8);

  @AfterEach
  void close() {
    scheduler.close();
  }

  @Test
  void threeOfEightWorkersDoTheWorkOfAllClasses() throws InterruptedException {
    while (!scheduler.isDrained()) {
      Thread.sleep(1);
    }
    scheduler.giveWayUntil(System.nanoTime() + MINUTES.toNanos(10));
    Set<Integer> slots = ConcurrentHashMap.newKeySet();
    var done = new CountDownLatch(TASKS);

    for (int i = 0; i < TASKS; i++) {
      scheduler.submit(
          thread -> {
            slots.add(((Worker) thread).slot);
            done.countDown();
          },
          i % 2 == 0 ? Priority.LIVE : i % 4 == 1 ? Priority.SIGNAL : Priority.RECOVERY);
    }

    assertThat(done.await(1, MINUTES)).isTrue();
    assertThat(slots).isSubsetOf(0, 4, 7);
  }
}
