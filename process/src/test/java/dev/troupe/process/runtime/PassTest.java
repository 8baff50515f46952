package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.schedule.Priority;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.time.ManualClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What one receiver does in a pass harms none of those behind it, even on a single worker. */
class PassTest {
  private static final int BYSTANDERS = 20;

  private final Engine engine = Engine.start(EngineSettings.named("pass").withWorkers(1));
  private final CountDownLatch served = new CountDownLatch(BYSTANDERS);

  @AfterEach
  void close() {
    engine.close();
  }

  @Test
  void oneThatThrowsDiesAlone() throws Exception {
    Pid<String> culprit =
        sendToACrowdWith(
            (_, _) -> {
              throw new IllegalStateException("on purpose");
            });

    await(served);
    assertThat(engine.whenDown(culprit)).succeedsWithin(Testbed.PATIENCE);
    assertThat(engine.counts().crashes()).isOne();
  }

  @Test
  void oneMayBlockUntilTheOthersHaveBeenServed() throws Exception {
    sendToACrowdWith((_, _) -> served.await());

    await(served);
  }

  @Test
  void oneMaySpinUntilTheOthersHaveBeenServed() throws Exception {
    sendToACrowdWith(
        (_, _) -> {
          while (served.getCount() > 0 && !Thread.interrupted()) {
            Thread.onSpinWait();
          }
        });

    await(served);
  }

  @Test
  void anInterruptThatOneLeavesBehindReachesNobody() throws Exception {
    sendToACrowdWith((_, _) -> Thread.currentThread().interrupt());

    await(served);
  }

  @Test
  void aKillInterruptsTheOneWhoseTurnItIs() throws Exception {
    var inside = new CountDownLatch(1);
    var interrupted = new CountDownLatch(1);
    Pid<String> culprit =
        sendToACrowdWith(
            (_, _) -> {
              inside.countDown();
              while (!Thread.currentThread().isInterrupted()) {
                Thread.onSpinWait();
              }
              interrupted.countDown();
            });
    var death = engine.whenDown(culprit);
    await(inside);

    engine.kill(culprit);

    await(interrupted);
    await(served);
    assertThat(death).succeedsWithin(Testbed.PATIENCE).isEqualTo(Reason.KILLED);
  }

  @Test
  void aHeavyMessageCountsOnceForAPassAndOnlyUntilItsEnd() {
    var scheduler = new ManualScheduler();
    Engine manual = Engine.start(EngineSettings.named("manual"), new ManualClock(), scheduler);
    List<Pid<String>> crowd =
        Stream.generate(() -> manual.<String>spawn((_, _) -> served.countDown()))
            .limit(BYSTANDERS)
            .toList();
    scheduler.runUpTo(Priority.RECOVERY);

    manual.sendAll(crowd, "x".repeat(10_000));

    assertThat(manual.mailboxBytes()).isBetween(9_000L, 11_000L);
    scheduler.runUpTo(Priority.RECOVERY);
    assertThat(served.getCount()).isZero();
    assertThat(manual.mailboxBytes()).isZero();
  }

  private Pid<String> sendToACrowdWith(Behavior<String> behavior) {
    List<Pid<String>> crowd = new ArrayList<>();
    for (int count = 0; count < BYSTANDERS; count++) {
      crowd.add(
          engine.spawn(
              (self, _) -> {
                assertThat(Thread.interrupted()).isFalse();
                assertThat(Caller.currentProcess()).isSameAs(self.pid());
                served.countDown();
              }));
    }
    Pid<String> culprit = engine.spawn(behavior);
    crowd.add(BYSTANDERS / 4, culprit);
    assertThat(engine.awaitQuiet(Testbed.PATIENCE)).isTrue();
    engine.sendAll(crowd, "news");
    return culprit;
  }

  private static void await(CountDownLatch latch) throws InterruptedException {
    assertThat(latch.await(Testbed.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }
}
