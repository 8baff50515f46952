package dev.troupe.process.schedule;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Which tasks keep a thread of their own, and so stay outside the shares of the seats. */
@EnabledOnOs(OS.LINUX)
class SlowTasksTest {
  private static final long TURN_NANOS = 4_000_000;

  private final AtomicInteger turnsOnASeat = new AtomicInteger();
  private final AtomicInteger turnsAloneInARow = new AtomicInteger();

  /** R12. */
  @Test
  void aTaskThatComputesForAFewMillisecondsComesBackToASeat() {
    try (var scheduler = new Scheduler("test", 1)) {
      scheduler.submit(new Job(scheduler, SlowTasksTest::compute));
      await().atMost(Duration.ofSeconds(20)).until(() -> turnsOnASeat.get() > 10);
    }
  }

  @Test
  void oneThatBlocksForAsLongKeepsItsThread() {
    try (var scheduler = new Scheduler("test", 1)) {
      scheduler.submit(new Job(scheduler, () -> LockSupport.parkNanos(TURN_NANOS)));
      await().atMost(Duration.ofSeconds(20)).until(() -> turnsAloneInARow.get() > 50);
    }
  }

  private static void compute() {
    for (long start = System.nanoTime(); System.nanoTime() - start < TURN_NANOS; ) {
      Thread.onSpinWait();
    }
  }

  /** It has once been taken for stuck, and always has more to do. */
  private final class Job implements Task {
    private final Scheduler scheduler;
    private final Runnable turn;
    private volatile boolean slow = true;

    Job(Scheduler scheduler, Runnable turn) {
      this.scheduler = scheduler;
      this.turn = turn;
    }

    @Override
    public void run(TaskThread worker) {
      if (((Worker) worker).step() == Worker.DETACHED) {
        turnsAloneInARow.incrementAndGet();
      } else {
        turnsAloneInARow.set(0);
        turnsOnASeat.incrementAndGet();
      }
      turn.run();
      scheduler.submit(this);
    }

    @Override
    public boolean isSlow() {
      return slow;
    }

    @Override
    public void setSlow(boolean slow) {
      this.slow = slow;
    }
  }
}
