package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.runtime.FanOut;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** W2480: what a backlog makes of subscribers that wait behind a crowd of their own kind. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class BrakedBacklogTest {
  private static final int WORKERS = 2;
  private static final int SUBSCRIBERS = 2000;
  private static final long WATCHED = Duration.ofSeconds(3).toNanos();
  private static final Duration TURN = Duration.ofMillis(20);

  private final Scheduler scheduler = new Scheduler("test", WORKERS);
  private final Engine engine =
      Engine.start(EngineSettings.named("n"), new ManualClock(), scheduler);
  private final AtomicInteger started = new AtomicInteger();
  private volatile boolean isOver;

  @AfterEach
  void end() {
    isOver = true;
    engine.close();
  }

  @Test
  void theirWaitDoesNotMakeANodeLateThatHasItsCores() throws InterruptedException {
    assertThat(growthOfTheirWait(() -> WORKERS * System.nanoTime())).isLessThan(0.25);
  }

  @Test
  void theyCannotHideThereOnAStarvedNode() throws InterruptedException {
    assertThat(growthOfTheirWait(() -> WORKERS * System.nanoTime() / 10)).isGreaterThan(0.75);
  }

  /** As a part of the time that passes while they are braked. */
  private double growthOfTheirWait(LongSupplier cpuTime) throws InterruptedException {
    brakeSubscribers();
    var backlog = new Backlog(scheduler, cpuTime);
    for (int look = 0; look < 5; look++) {
      var _ = backlog.look();
      Thread.sleep(20);
    }
    long before = backlog.look().waited();
    long began = System.nanoTime();
    long waited = before;
    while (System.nanoTime() - began < WATCHED) {
      Thread.sleep(100);
      waited = backlog.look().waited();
    }
    long passed = System.nanoTime() - began;
    assertThat(braked()).as("those who still wait").isPositive();
    return (double) (waited - before) / passed;
  }

  private void brakeSubscribers() throws InterruptedException {
    List<Pid<Object>> crowd = spawn(16 + 4 * Runtime.getRuntime().availableProcessors());
    List<Pid<Object>> subscribers = spawn(SUBSCRIBERS);
    while (started.get() < crowd.size() + SUBSCRIBERS) {
      Thread.sleep(10);
    }
    crowd.forEach(pid -> pid.send(Duration.ofHours(1)));
    while (BusyCarriers.pauseBetweenStartsOf(Computing.class) == 0) {
      Thread.sleep(10);
    }
    FanOut<Object> fanOut =
        FanOut.lazy(engine, TURN, () -> TURN, 16, WorkDate.of(System.nanoTime()));
    subscribers.forEach(pid -> fanOut.to(AnyPid.of(pid)));
    fanOut.finish();
    while (braked() + started.get() < 2 * (crowd.size() + SUBSCRIBERS)) {
      Thread.sleep(10);
    }
  }

  private int braked() {
    var count = new AtomicInteger();
    scheduler.slowTasks.forEachBraked(_ -> count.incrementAndGet());
    return count.get();
  }

  private List<Pid<Object>> spawn(int count) {
    return Stream.generate(() -> engine.spawn(new Computing())).limit(count).toList();
  }

  private final class Computing implements Behavior<Object> {
    @Override
    public void onStart(Context<Object> self) {
      started.incrementAndGet();
    }

    @Override
    public void onMessage(Context<Object> self, Object length) {
      started.incrementAndGet();
      long until = System.nanoTime() + ((Duration) length).toNanos();
      while (!isOver && System.nanoTime() - until < 0) {
        Thread.onSpinWait();
      }
    }
  }
}
