package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BriefLockTest {
  private final BriefLock lock = new BriefLock();

  @Test
  void aPlatformThreadPassesAVirtualWaiterThatHasNoCarrier() throws InterruptedException {
    var spinning = new AtomicBoolean(true);
    var spinners = new AtomicInteger();
    int carriers = Runtime.getRuntime().availableProcessors();
    lock.lock();
    Thread virtual = Thread.ofVirtual().start(() -> lock.run(() -> {}));
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> virtual.getState() != Thread.State.RUNNABLE);
    Thread platform = Thread.ofPlatform().daemon().start(() -> lock.run(() -> {}));
    try {
      for (int index = 0; index < carriers; index++) {
        Thread.startVirtualThread(
            () -> {
              spinners.incrementAndGet();
              while (spinning.get()) {
                Thread.onSpinWait();
              }
            });
      }
      await().until(() -> spinners.get() == carriers);

      lock.unlock();

      assertThat(platform.join(Duration.ofSeconds(10))).isTrue();
    } finally {
      spinning.set(false);
    }
  }

  /** R1790. */
  @Test
  void aWorkerThatWaitsForItKeepsItsSlotAsLongAsOneThatWaitsForACore() {
    var scheduler = new Scheduler("test", 1);
    Runnable waitForTheLock = () -> lock.run(() -> {});
    lock.lock();
    try {
      // Loading classes could cost the slot, so all code has run before.
      scheduler.submit(_ -> waitForTheLock.run());
      await().until(() -> scheduler.unaccounted() > 0);
      lock.unlock();
      await().until(scheduler::isQuiet);
      lock.lock();
      Worker first = scheduler.workerAt(0);
      long start = System.nanoTime();

      scheduler.submit(_ -> waitForTheLock.run());
      await().pollInterval(Duration.ofMillis(1)).until(() -> scheduler.workerAt(0) != first);

      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .isGreaterThan(Duration.ofMillis(SlotWatch.MOST_LOOKS_EXCUSED));
    } finally {
      lock.unlock();
      scheduler.close();
    }
  }

  @Test
  void aThreadThatTakesTheLockAgainAtOnceDoesNotKeepAWaiterOut() throws InterruptedException {
    for (int round = 0; round < 10; round++) {
      var hasBeenIn = new AtomicBoolean();
      lock.lock();
      Thread waiter = Thread.ofPlatform().daemon().start(() -> lock.run(() -> hasBeenIn.set(true)));
      await().pollInterval(Duration.ofMillis(1)).until(lock::hasOverdueWaiter);

      // On a virtual thread, as a worker is. A platform thread could become overdue itself.
      var foundItHadBeenIn = new AtomicBoolean();
      Thread.startVirtualThread(
              () -> {
                lock.unlock();
                foundItHadBeenIn.set(lock.get(hasBeenIn::get));
              })
          .join();

      assertThat(foundItHadBeenIn).isTrue();
      waiter.join();
    }
  }
}
