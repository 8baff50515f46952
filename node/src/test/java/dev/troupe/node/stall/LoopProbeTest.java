package dev.troupe.node.stall;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.protocol.Loop;
import dev.troupe.process.schedule.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopProbeTest {
  private static final long HOUR = Duration.ofHours(1).toNanos();

  private static final class Ignored implements Breakdown {
    @Override
    public void onBroken(String why) {}

    @Override
    public void onOutOfMemory() {}
  }

  private final ExecutorService tasks =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("patient").daemon().factory());
  private final AtomicLong steps = new AtomicLong();
  private final Loop loop = new Loop(tasks, steps::get);
  private final LoopProbe probe = new LoopProbe(loop);
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final Object lock = new Object();
  private Thread thread = Thread.currentThread();

  @BeforeEach
  void meetTheThread() {
    probe.look(0);
    thread = CompletableFuture.supplyAsync(Thread::currentThread, tasks).join();
  }

  @AfterEach
  void letItGo() {
    end.complete(true);
    tasks.close();
  }

  @Test
  void anIdleThreadHasNotStalled() {
    for (int look = 1; look < 10; look++) {
      assertThat(probe.look(look * HOUR)).isEmpty();
      CompletableFuture.runAsync(() -> {}, tasks).join();
    }
  }

  @Test
  void aThreadThatIsBehindButTakesStepsHasNotStalled() {
    tasks.execute(end::join);
    for (int look = 1; look < 10; look++) {
      steps.incrementAndGet();
      assertThat(probe.look(look * HOUR)).isEmpty();
    }
  }

  @Test
  void aThreadThatStandsStillForLongOrDiesHasBrokenDown() throws InterruptedException {
    tasks.execute(end::join);
    for (int look = 1; look <= 10; look++) {
      probe.look(look * HOUR);
    }
    assertThat(probe.breakdown(20)).isEmpty();
    assertThat(probe.breakdown(5)).get().asString().contains("patient is stuck");

    letItGo();
    thread.join();
    assertThat(probe.breakdown(20)).contains("its thread patient has died");
  }

  @Test
  void aThreadAtALockIsReportedOnceWithTheOwnerAndItsStack() {
    synchronized (lock) {
      tasks.execute(this::enterTheLock);
      await().until(() -> thread.getState() == Thread.State.BLOCKED);
      // It spins for a moment before it sleeps.
      Stall stall = await().until(this::stallOfAnHour, it -> it.cause() == Cause.BLOCKED);
      assertThat(stall.account().get())
          .contains("patient has stalled", "held by " + Thread.currentThread().getName())
          .contains("enterTheLock");
      assertThat(probe.look(2 * HOUR)).isEmpty();
    }
  }

  @Test
  void aRunningThreadIsBusyOrStarvedByTheCpuThatItGot() {
    var running = new CompletableFuture<WatchedThread>();
    tasks.execute(
        () -> {
          running.complete(WatchedThread.ofCaller());
          while (!end.isDone()) {
            Thread.onSpinWait();
          }
        });
    WatchedThread watchedThread = running.join();
    await().until(this::stallOfAnHour, it -> it.cause() == Cause.STARVED);
    assertThat(watchedThread.diagnose(Duration.ofMillis(500), Duration.ofMillis(490)).cause())
        .isEqualTo(Cause.BUSY);
  }

  @Test
  void theWatchCountsAStall() {
    var met = new CompletableFuture<Boolean>();
    var stalling =
        new Loop(
            task -> tasks.execute(met.complete(true) ? task : end::join), // Only the first is run.
            steps::get);
    try (var scheduler = new Scheduler("test", 1);
        var watch = new StallWatch("test", scheduler, new Ignored())) {
      watch.watch(stalling);
      watch.start();
      await().until(() -> watch.count(Cause.BLOCKED) + watch.count(Cause.STARVED) == 1);
    }
  }

  private Stall stallOfAnHour() {
    probe.restart(0);
    assertThat(probe.look(1)).isEmpty();
    Optional<Stall> stall = probe.look(HOUR);
    return stall.orElseThrow();
  }

  private void enterTheLock() {
    synchronized (lock) {
      steps.incrementAndGet();
    }
  }
}
