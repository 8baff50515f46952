package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class IsolationTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  record Ping(Pid<String> replyTo) {}

  record Basket(List<String> items) {}

  private final Engine engine = Engine.start(EngineSettings.named("isolation").withWorkers(2));
  private final Pid<Ping> bystander = engine.spawn((_, ping) -> ping.replyTo().send("pong"));

  @AfterEach
  void close() {
    engine.close();
  }

  /** Repeated, because it depends on which idle carriers the pool has left from earlier. */
  @RepeatedTest(10)
  void othersRunAmongManyMoreSpinnersThanCores() throws Exception {
    int spinners = 4 * Runtime.getRuntime().availableProcessors() + 8;
    var spinning = new CountDownLatch(spinners);
    var over = new AtomicBoolean();
    try {
      for (int i = 0; i < spinners; i++) {
        engine.spawn(
            Script.of(
                _ -> {
                  spinning.countDown();
                  spinUntil(over);
                }));
      }
      assertThat(spinning.await(30, SECONDS)).isTrue();
      assertBystanderAnswers();
    } finally {
      over.set(true);
    }
  }

  @Test
  void aShortageOfCoresIsNotMistakenForSpinners() throws Exception {
    int cores = Runtime.getRuntime().availableProcessors();
    var pool = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int before = pool.getParallelism();
    var over = new AtomicBoolean();
    var handled = new LongAdder();
    try {
      for (int i = 0; i < 3 * cores; i++) {
        Thread.ofPlatform().start(() -> spinUntil(over));
      }
      List<Pid<String>> listeners =
          IntStream.range(0, 2000).mapToObj(_ -> engine.<String>spawn((_, _) -> {})).toList();
      for (int i = 0; i < 2000; i++) {
        Behavior<String> busy =
            (self, message) -> {
              handled.increment();
              self.sendAll(listeners, message);
              self.pid().send(message);
            };
        engine.spawn(busy).send("again");
      }
      await()
          .during(Duration.ofSeconds(4))
          .atMost(Duration.ofSeconds(30))
          .failFast(() -> pool.getParallelism() > before + 64)
          .until(() -> handled.sum() > 0);
    } finally {
      over.set(true);
    }
  }

  @Test
  void othersRunWhileThousandsBlockInForeignCode() throws Exception {
    int blockers = 20_000;
    var blocked = new CountDownLatch(blockers);
    var release = new CountDownLatch(1);
    for (int i = 0; i < blockers; i++) {
      engine
          .spawn(
              (_, _) -> {
                blocked.countDown();
                release.await();
              })
          .send("block");
    }
    // Found one by one, at a tick each, they would take ten seconds.
    assertThat(blocked.await(5, SECONDS)).isTrue();
    assertBystanderAnswers();
    release.countDown();
  }

  @Test
  void othersRunWhileAHundredThousandWaitInCalls() throws Exception {
    int callers = 100_000;
    var asked = new CountDownLatch(callers);
    var answered = new CountDownLatch(callers);
    List<Ping> held = new ArrayList<>();
    Pid<Object> server =
        engine.spawn(
            (_, message) -> {
              if (message instanceof Ping ping) {
                held.add(ping);
                asked.countDown();
              } else {
                held.forEach(ping -> ping.replyTo().send("pong"));
              }
            });
    for (int i = 0; i < callers; i++) {
      engine.spawn(
          Script.of(
              _ -> {
                server.call(Ping::new, Duration.ofMinutes(2));
                answered.countDown();
              }));
    }
    assertThat(asked.await(60, SECONDS)).isTrue();
    assertBystanderAnswers();
    server.send("answer");
    assertThat(answered.await(60, SECONDS)).isTrue();
  }

  @Test
  void aStackOverflowInTheMiddleOfASendLeavesEveryReceiverWorking() throws Exception {
    var sent = new LongAdder();
    var received = new LongAdder();
    List<Pid<String>> receivers =
        IntStream.range(0, 20_000)
            .mapToObj(_ -> engine.<String>spawn((_, _) -> received.increment()))
            .toList();
    // Many rounds at many depths, so that the overflow meets interpreted and compiled code alike.
    for (int round = 0; round < 100; round++) {
      int padding = round;
      long[] count = {0};
      Pid<String> diver = engine.spawn((_, _) -> dive(padding, receivers, count));
      CompletableFuture<Reason> end = engine.whenDown(diver);
      diver.send("dive");
      assertThat(end.get(30, SECONDS))
          .isInstanceOfSatisfying(
              Reason.Crashed.class,
              crash -> assertThat(crash.exception()).isEqualTo("java.lang.StackOverflowError"));
      sent.add(count[0]);
    }
    engine.sendAll(receivers, "still there?");
    await().atMost(PATIENCE).until(() -> received.sum() == sent.sum() + receivers.size());
  }

  @Test
  void aKillInterruptsItsVictimAndNobodyElse() throws Exception {
    var interrupted = new LongAdder();
    var innocentInterrupted = new AtomicBoolean();
    Pid<String> innocent =
        engine.spawn(
            (self, message) -> {
              innocentInterrupted.compareAndSet(false, Thread.currentThread().isInterrupted());
              self.pid().send(message);
            });
    innocent.send("again");
    for (int i = 0; i < 200; i++) {
      var sleeping = new CountDownLatch(1);
      Pid<Object> victim =
          engine.spawn(
              Script.of(
                  _ -> {
                    try {
                      sleeping.countDown();
                      Thread.sleep(Duration.ofHours(1));
                    } catch (InterruptedException e) {
                      interrupted.increment();
                    }
                  }));
      assertThat(sleeping.await(30, SECONDS)).isTrue();
      engine.kill(victim);
    }
    await().atMost(PATIENCE).until(() -> interrupted.sum() == 200);
    assertThat(innocentInterrupted).isFalse();
  }

  @Test
  void aChainOfAMillionLinksFallsWithoutOverflowingAnything() throws Exception {
    var last = new CompletableFuture<Pid<Object>>();
    record Chain(int left, CompletableFuture<Pid<Object>> last) implements Behavior<Object> {
      @Override
      public void onStart(Context<Object> self) {
        if (left == 0) {
          last.complete(self.pid());
        } else {
          self.spawn(new Chain(left - 1, last), SpawnOptions.LINKED);
        }
      }

      @Override
      public void onMessage(Context<Object> self, Object message) {}
    }
    CompletableFuture<Reason> first = engine.whenDown(engine.spawn(new Chain(1_000_000, last)));
    engine.kill(last.get(60, SECONDS));
    assertThat(first.get(60, SECONDS)).isEqualTo(Reason.KILLED);
    assertBystanderAnswers();
  }

  @Test
  void aMutableMessageIsRefusedInTheSender() {
    Pid<Basket> receiver = engine.spawn((_, _) -> {});
    assertThatThrownBy(() -> receiver.send(new Basket(new ArrayList<>())))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining("Basket.items");
    assertThat(engine.isAlive(receiver)).isTrue();
  }

  @Test
  void aScriptThatAsksForACallbackIsToldThatItWouldNeverRun() throws Exception {
    Pid<Object> script =
        engine.spawn(
            Script.of(
                self -> {
                  self.receive(PATIENCE);
                  self.ask(bystander, Ping::new, PATIENCE, _ -> {});
                }));
    CompletableFuture<Reason> end = engine.whenDown(script);
    script.send("go");
    assertThat(end.get(30, SECONDS).toString()).contains("wait with call()");
  }

  private static void spinUntil(AtomicBoolean over) {
    while (!over.get()) {
      Thread.onSpinWait();
    }
  }

  private void assertBystanderAnswers() {
    for (int i = 0; i < 20; i++) {
      assertThat(bystander.<String>call(Ping::new, Duration.ofSeconds(5))).isEqualTo("pong");
    }
  }

  private static void dive(int padding, List<Pid<String>> receivers, long[] count) {
    if (padding <= 0) {
      receivers.get((int) (count[0] % receivers.size())).send("hello");
      count[0]++;
    }
    if (padding > Integer.MIN_VALUE) {
      dive(padding - 1, receivers, count);
    }
  }
}
