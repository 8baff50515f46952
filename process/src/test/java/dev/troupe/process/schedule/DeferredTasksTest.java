package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How real workers share their time among the priorities. */
class DeferredTasksTest {
  private static final int CROWD = 20_000;
  private static final int SIGNALS_MEASURED = 4000;
  private static final long TASK_NANOS = 50_000;
  private static final Duration HALF_A_SECOND = Duration.ofMillis(500);

  private final AtomicInteger left = new AtomicInteger(CROWD);
  private final AtomicInteger liveTasks = new AtomicInteger();
  private volatile long lastSignalAt;

  @Test
  void recoveryGetsAShareOfTheTimeEvenIfLiveTasksAreLong() {
    try (var scheduler = new Scheduler("test", 1)) {
      for (int i = 0; i < CROWD; i++) {
        scheduler.submit(_ -> left.decrementAndGet(), Priority.RECOVERY);
        if (i == 0) {
          keepBusy(scheduler, 200_000);
        }
      }
      liveTasks.set(0);
      awaitThat(() -> left.get() == 0);
      assertThat(liveTasks).as("one task in turn would need many more").hasValueLessThan(CROWD / 2);
    }
  }

  @Test
  void liveTasksGetTheirShareBesideRecoveryAndOverdueSignalsThatNeverEnd() {
    try (var scheduler = new Scheduler("test", 1)) {
      repeat(scheduler, Priority.RECOVERY, () -> {});
      repeat(scheduler, Priority.SIGNAL, () -> {});
      awaitThat(scheduler.deferred::isOverdue);
      keepBusy(scheduler, 0);
      awaitThat(() -> liveTasks.get() > CROWD);
    }
  }

  @Test
  void afterHalfASecondEachCrowdOfSignalsGoesAheadOfBusyLiveWork() throws InterruptedException {
    try (var scheduler = new Scheduler("test", 1)) {
      keepBusy(scheduler, TASK_NANOS);

      assertThat(liveShareOnceSignalsHaveWaited(scheduler)).isLessThan(0.25);
      Thread.sleep(100); // Without a pause, the two would count as one crowd.
      assertThat(liveShareOnceSignalsHaveWaited(scheduler)).isLessThan(0.25);
    }
  }

  /** R3152. */
  @Test
  void whileWorkIsNearlyLateSignalsAreOverdueAndRecoveryGetsOnlyIdleTime() {
    var deferred = new DeferredTasks(4);
    long now = System.nanoTime();
    deferred.addRecovery(_ -> {});
    deferred.addSignal(_ -> {});

    deferred.onOldest(Duration.ofMillis(2750).toNanos(), now);

    assertThat(deferred.timesLive()).isEqualTo(DeferredTasks.OVERDUE_TO_LIVE);
    assertThat(deferred.poll(0)).isNotNull();
    assertThat(deferred.hasTaskFor(3)).isFalse();
    assertThat(deferred.poll(3)).isNull();
    assertThat(deferred.hasTaskInsteadOfSleeping()).isTrue();

    deferred.onOldest(0, now + HALF_A_SECOND.toNanos());
    assertThat(deferred.hasTaskFor(3)).isTrue();
  }

  @Test
  void workThatStaysOldLeavesRecoveryMostOfItsTime() {
    var deferred = new DeferredTasks(4);
    long began = System.nanoTime();
    deferred.addRecovery(_ -> {});

    int looksWithAShare = 0;
    for (int look = 0; look < 120; look++) {
      deferred.onOldest(Duration.ofSeconds(3).toNanos(), began + look * 100_000_000L);
      looksWithAShare += deferred.hasTaskFor(3) ? 1 : 0;
    }

    assertThat(looksWithAShare).isEqualTo(90);
  }

  @ParameterizedTest
  @EnumSource(names = {"SIGNAL", "RECOVERY"})
  void overdueTasksRunOnEverySeat(Priority priority) {
    Set<Integer> slots = ConcurrentHashMap.newKeySet();
    try (var scheduler = new Scheduler("test", 4)) {
      for (int i = 0; i < 8; i++) {
        repeat(scheduler, priority, () -> noteSlot(slots));
      }
      awaitThat(() -> slots.size() == 4);
    }
  }

  @Test
  void aLowerSeatTakesRecoveryOnlyOnceItIsOverdueAndOnlyInsteadOfSleeping() {
    long began = System.nanoTime();
    var deferred = new DeferredTasks(4);
    deferred.addRecovery(_ -> {});
    deferred.addRecovery(_ -> {});

    awaitThat(() -> deferred.pollInsteadOfSleeping() != null);

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(HALF_A_SECOND);
    assertThat(deferred.hasTaskFor(1)).isFalse();
    assertThat(deferred.poll(1)).isNull();
    assertThat(deferred.poll(2)).isNotNull();
  }

  @Test
  void aLowerSeatSharesItsTimeWithABacklogThatHasLastedASecondAndOnlyWhileThatLasts() {
    var deferred = new DeferredTasks(4);
    for (int i = 0; i < 600; i++) {
      deferred.addRecovery(_ -> {});
    }
    long began = System.nanoTime();

    look(deferred, began, 0, 1000);
    assertThat(deferred.poll(0)).isNull();
    look(deferred, began, 1000, 1200);
    assertThat(deferred.hasTaskFor(0)).isTrue();
    for (int i = 0; i < 500; i++) {
      assertThat(deferred.poll(0)).isNotNull();
    }
    look(deferred, began, 1200, 1500);

    assertThat(deferred.hasTaskFor(0)).isFalse();
  }

  @Test
  void aBacklogThatHasLastedSixSecondsGetsThreeTimesAsLongAsLiveWork() {
    var deferred = new DeferredTasks(4);
    for (int i = 0; i < 600; i++) {
      deferred.addRecovery(_ -> {});
    }
    long began = System.nanoTime();

    look(deferred, began, 0, 6000);
    assertThat(deferred.timesLive()).isOne();
    look(deferred, began, 6000, 6200);
    assertThat(deferred.timesLive()).isEqualTo(3);
    for (int i = 0; i < 500; i++) {
      assertThat(deferred.poll(0)).isNotNull();
    }
    look(deferred, began, 6200, 8900);
    assertThat(deferred.timesLive()).as("a short gap does not end it").isEqualTo(3);
    look(deferred, began, 8900, 9300);

    assertThat(deferred.timesLive()).isOne();
  }

  private static void look(DeferredTasks deferred, long began, int fromMillis, int toMillis) {
    for (int millis = fromMillis; millis < toMillis; millis += 10) {
      deferred.onLook(began + millis * 1_000_000L);
    }
  }

  @Test
  void signalsGoAheadOfRecovery() {
    var deferred = new DeferredTasks(1);
    Task recovery = _ -> {};
    Task signal = _ -> {};
    deferred.addRecovery(recovery);
    deferred.addSignal(signal);
    assertThat(deferred.poll(0)).isSameAs(signal);
    assertThat(deferred.poll(0)).isSameAs(recovery);
  }

  /**
   * Keeps signals coming, and returns the share of the time that live tasks get from half a second
   * on. That should be an eighth, and is half while signals give way. It is reckoned from the count
   * of live tasks, so a busy machine can only lower it.
   */
  private double liveShareOnceSignalsHaveWaited(Scheduler scheduler) throws InterruptedException {
    left.set(Integer.MAX_VALUE);
    long began = System.nanoTime();
    for (int i = 0; i < 16; i++) {
      signalUntilNoneLeft(scheduler);
    }
    if (scheduler.deferred.isOverdue()) {
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(HALF_A_SECOND);
    }
    Thread.sleep(HALF_A_SECOND.plusMillis(1));
    assertThat(scheduler.deferred.isOverdue()).isTrue();

    long from = System.nanoTime();
    liveTasks.set(0);
    left.set(SIGNALS_MEASURED);
    awaitThat(() -> left.get() <= 0 && scheduler.deferred.isEmpty());
    return (double) liveTasks.get() * TASK_NANOS / (lastSignalAt - from);
  }

  private void signalUntilNoneLeft(Scheduler scheduler) {
    scheduler.submit(
        _ -> {
          spin(TASK_NANOS);
          lastSignalAt = System.nanoTime();
          if (left.decrementAndGet() > 0) {
            signalUntilNoneLeft(scheduler);
          }
        },
        Priority.SIGNAL);
  }

  private static void spin(long nanos) {
    for (long start = System.nanoTime(); System.nanoTime() - start < nanos; ) {
      Thread.onSpinWait();
    }
  }

  private static void noteSlot(Set<Integer> slots) {
    if (Worker.current() instanceof Worker worker && worker.step() != Worker.DETACHED) {
      slots.add(worker.slot);
    }
  }

  private void keepBusy(Scheduler scheduler, long nanos) {
    repeat(
        scheduler,
        Priority.LIVE,
        () -> {
          liveTasks.addAndGet(left.get() > 0 ? 1 : 0);
          spin(nanos);
        });
  }

  private static void repeat(Scheduler scheduler, Priority priority, Runnable step) {
    scheduler.submit(
        _ -> {
          step.run();
          repeat(scheduler, priority, step);
        },
        priority);
  }

  private static void awaitThat(BooleanSupplier condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition::getAsBoolean);
  }
}
