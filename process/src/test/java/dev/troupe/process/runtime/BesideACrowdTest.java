package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** R11: a crowd of handlers that compute and allocate holds up no process that is idle. */
@EnabledOnOs(OS.LINUX)
@Deadlines
class BesideACrowdTest {
  private static final int CROWD = Math.min(1000, 250 * Suite.cores());
  private static final int WATCHERS = 100;
  private static final Duration SOON = Suite.deadline(Duration.ofSeconds(10));

  record Ping(Pid<String> replyTo) {}

  private final Engine engine = Engine.start(EngineSettings.named("crowded"));
  private final Pid<String> victim = engine.spawn((_, _) -> {});
  private final CountDownLatch untold = new CountDownLatch(WATCHERS);
  private final AtomicInteger spinning = new AtomicInteger();
  private volatile boolean over;
  private volatile Object garbage = "";

  /** It never computes, unless it is sent a message. */
  private class Session implements Behavior<String> {
    private final boolean watches;

    Session(boolean watches) {
      this.watches = watches;
    }

    @Override
    public void onStart(Context<String> self) throws InterruptedException {
      if (watches) {
        self.monitor(victim);
        Thread.sleep(50); // As for a database.
      }
    }

    @Override
    public void onMessage(Context<String> self, String poison) {
      if (!poison.equals("poison")) {
        untold.countDown();
        self.processes().sleep(poison.equals("wait") ? Duration.ofMinutes(1) : Duration.ZERO);
        return;
      }
      spinning.incrementAndGet();
      while (!over) {
        garbage = new byte[64];
        Thread.onSpinWait();
      }
      spinning.decrementAndGet();
    }

    @Override
    public void onDown(Context<String> self, Down down) {
      untold.countDown();
    }
  }

  @AfterEach
  void close() {
    over = true;
    await().atMost(Duration.ofMinutes(1)).until(() -> spinning.get() == 0);
    engine.close();
  }

  @Test
  void monitorsFireForIdleProcessesOfTheCrowdsOwnClass() throws Exception {
    assertThatMonitorsFire(() -> new Session(true));
  }

  /** The control. */
  @Test
  void monitorsFireForIdleProcessesOfAnotherClass() throws Exception {
    assertThatMonitorsFire(() -> new Session(true) {});
  }

  /** Nothing tells these turns from the crowd's before they run, and each of them was slow once. */
  @Test
  void quickTurnsOfTheCrowdsOwnClassAndTypeOfMessageDoNotWaitForIt() throws Exception {
    List<Pid<String>> quick = spawn(WATCHERS, () -> new Session(true));
    spawn(CROWD, () -> new Session(false)).forEach(pid -> pid.send("poison"));
    Thread.sleep(3_000);

    quick.forEach(pid -> pid.send("harmless"));

    var _ = untold.await(SOON.toMillis(), MILLISECONDS);
    assertThat(untold.getCount()).as("messages that were not handled after %s", SOON).isZero();
  }

  @Test
  void norDoTurnsOfItsClassThatBlock() throws Exception {
    List<Pid<String>> waiting = spawn(WATCHERS, () -> new Session(true));
    spawn(CROWD, () -> new Session(false)).forEach(pid -> pid.send("poison"));
    Thread.sleep(3_000);

    waiting.forEach(pid -> pid.send("wait"));

    var _ = untold.await(SOON.toMillis(), MILLISECONDS);
    assertThat(untold.getCount()).as("handlers that had not begun after %s", SOON).isZero();
  }

  @Test
  void callsAreAnsweredBesideACrowdThatGathersOneByOne() throws Exception {
    Pid<Ping> bystander = engine.spawn((_, ping) -> ping.replyTo().send("pong"));
    List<Pid<String>> crowd = spawn(CROWD, () -> new Session(false));
    // The documents say half a second. This is the most that P2 could bear.
    Duration limit = Suite.deadline(Duration.ofSeconds(5));
    long slowest = 0;
    long end = System.nanoTime() + SECONDS.toNanos(45);
    for (int next = 0; System.nanoTime() - end < 0 && slowest < limit.toNanos(); next++) {
      if (next < CROWD) {
        crowd.get(next).send("poison");
      }
      Thread.sleep(20);
      long start = System.nanoTime();
      bystander.call(Ping::new, Duration.ofMinutes(1));
      slowest = Math.max(slowest, System.nanoTime() - start);
    }

    assertThat(Duration.ofNanos(slowest))
        .as("the slowest call, with %d handlers spinning", spinning.get())
        .isLessThan(limit);
  }

  /** A lane is served from both ends, and these turns are in the middle. */
  @Test
  @KnownBug(value = "R11", race = true)
  void quickTurnsThatComeAmongTheCrowdsOwnDoNotWaitForIt() throws Exception {
    List<Pid<String>> quick = spawn(WATCHERS, () -> new Session(false));
    List<Pid<String>> crowd = spawn(CROWD, () -> new Session(false));

    crowd.subList(0, CROWD / 2).forEach(pid -> pid.send("poison"));
    quick.forEach(pid -> pid.send("harmless"));
    crowd.subList(CROWD / 2, CROWD).forEach(pid -> pid.send("poison"));

    var _ = untold.await(5, SECONDS);
    assertThat(untold.getCount()).as("messages that were not handled after 5 s").isZero();
  }

  private void assertThatMonitorsFire(Supplier<Session> watcher) throws Exception {
    spawn(WATCHERS, watcher);
    List<Pid<String>> crowd = spawn(CROWD, () -> new Session(false));

    crowd.forEach(pid -> pid.send("poison"));
    Thread.sleep(3_000);
    engine.kill(victim);

    var _ = untold.await(SOON.toMillis(), MILLISECONDS);
    assertThat(untold.getCount()).as("monitors that have not fired after %s", SOON).isZero();
  }

  private List<Pid<String>> spawn(int count, Supplier<Session> session) {
    List<Pid<String>> pids =
        Stream.generate(() -> engine.spawn(session.get())).limit(count).toList();
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    return pids;
  }
}
