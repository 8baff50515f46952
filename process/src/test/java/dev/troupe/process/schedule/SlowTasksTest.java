package dev.troupe.process.schedule;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tasks keep a thread of their own, and so stay outside the shares of the slots. */
@EnabledOnOs(OS.LINUX)
class SlowTasksTest {
  private static final long TURN_NANOS = 4_000_000;

  private final AtomicInteger turnsOnASlot = new AtomicInteger();
  private final AtomicInteger turnsAloneInARow = new AtomicInteger();

  /** R12. */
  @Test
  void aTaskThatComputesForAFewMillisecondsComesBackToASeat() {
    try (var scheduler = new Scheduler("test", 1)) {
      scheduler.submit(new Job(scheduler, SlowTasksTest::compute));
      await().atMost(Duration.ofSeconds(20)).until(() -> turnsOnASlot.get() > 10);
    }
  }

  @Test
  void oneThatBlocksForAsLongKeepsItsThread() {
    try (var scheduler = new Scheduler("test", 1)) {
      scheduler.submit(new Job(scheduler, () -> LockSupport.parkNanos(TURN_NANOS)));
      await().atMost(Duration.ofSeconds(20)).until(() -> turnsAloneInARow.get() > 50);
    }
  }

  /** R18. Its first turn is on a slot, or on a thread of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatOnlyQueuesAtAGateIsNotTakenForSlow(boolean wasSlow) {
    var lock = new GatedLock();
    try (var scheduler = new Scheduler("test", 1)) {
      // A single turn can be misjudged either way, as when it loses its core for a millisecond.
      var quickInARow = new AtomicInteger();
      await()
          .pollInSameThread()
          .atMost(Duration.ofSeconds(20))
          .until(
              () -> {
                if (isSlowAfterQueueing(scheduler, lock, wasSlow)) {
                  quickInARow.set(0);
                  return false;
                }
                return quickInARow.incrementAndGet() == 3;
              });
    }
  }

  /** R850. A single try proves nothing, since a worker that loses its core is detached early. */
  @Test
  void theRestOfATaskWhosePartIsSlowGoesBeforeLaterArrivals() {
    try (var scheduler = new Scheduler("test", 1)) {
      await()
          .atMost(Duration.ofSeconds(20))
          .until(() -> IntStream.range(0, 3).allMatch(_ -> goesFirst(scheduler)));
    }
  }

  private static boolean goesFirst(Scheduler scheduler) {
    var isRestFirst = new CompletableFuture<Boolean>();
    scheduler.submit(
        worker -> {
          scheduler.submitFromOutside(_ -> isRestFirst.complete(false));
          if (worker.switchTo(_ -> {}, _ -> isRestFirst.complete(true))) {
            worker.detach();
          }
        });
    return isRestFirst.join();
  }

  private static boolean isSlowAfterQueueing(Scheduler scheduler, GatedLock lock, boolean wasSlow)
      throws InterruptedException {
    var entered = new CompletableFuture<Void>();
    var leave = new CompletableFuture<Void>();
    Runnable hold =
        () -> {
          entered.complete(null);
          leave.join();
        };
    Thread.ofVirtual().start(() -> lock.runInTurn(hold));
    entered.join();
    var queuer = new Queuer(lock, wasSlow);
    scheduler.submit(queuer);
    Worker worker = queuer.worker.join();
    await().until(() -> worker.step() == Worker.DETACHED && queuer.isSlow());
    Thread.sleep(5); // This makes the wait longer than a quick turn may be.
    leave.complete(null);
    await().until(worker::hasEnded);
    return queuer.isSlow();
  }

  /** It does nothing but pass a gate. */
  private static final class Queuer implements Task {
    final CompletableFuture<Worker> worker = new CompletableFuture<>();
    private final GatedLock lock;
    private volatile boolean slow;

    Queuer(GatedLock lock, boolean slow) {
      this.lock = lock;
      this.slow = slow;
    }

    @Override
    public void run(TaskThread thread) {
      worker.complete((Worker) thread);
      lock.runInTurn(() -> {});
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
        turnsOnASlot.incrementAndGet();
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
