package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BackPressureTest {
  private static final SpawnOptions TEN =
      SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(10, 1 << 20));

  private final Engine engine =
      Engine.start(EngineSettings.named("pressure").withMailboxBudget(1 << 20));
  private final CountDownLatch unblock = new CountDownLatch(1);

  @AfterEach
  void close() {
    engine.close();
  }

  @Test
  void theMessagePastTheBoundEndsTheReceiver() throws Exception {
    Pid<Object> receiver = stuck(TEN);
    CompletableFuture<Reason> end = engine.whenDown(receiver);
    for (int i = 0; i < 10; i++) {
      receiver.send(i);
    }
    assertThat(engine.isAlive(receiver)).isTrue();
    receiver.send(10);
    assertThat(end.get(30, SECONDS)).isEqualTo(Reason.MAILBOX_OVERFLOW);
  }

  @Test
  void anOfferIsRefusedPastTheHighMark() {
    Pid<Object> receiver = stuck(TEN);
    int accepted = 0;
    while (receiver.offer(accepted)) {
      accepted++;
    }
    assertThat(accepted).isEqualTo(6);
    assertThat(receiver.offer(0, Duration.ofMillis(5))).isFalse();
    assertThat(engine.isAlive(receiver)).isTrue();
  }

  @Test
  void aPatientSenderGetsEverythingThroughASmallMailbox() throws Exception {
    var received = new CountDownLatch(2000);
    Pid<Object> receiver = engine.spawn((_, _) -> received.countDown(), TEN);
    engine.spawn(
        Script.of(
            _ -> {
              for (int i = 0; i < 2000; i++) {
                receiver.offer(i, Duration.ofSeconds(30));
              }
            }));
    assertThat(received.await(60, SECONDS)).isTrue();
  }

  @Test
  void pastTheBudgetTheLargestMailboxGoesFirst() {
    Pid<Object> large = stuck(SpawnOptions.DEFAULT);
    Pid<Object> small = stuck(SpawnOptions.DEFAULT);
    large.send("x".repeat(400_000));
    for (int i = 0; engine.isAlive(large) && i < 1000; i++) {
      small.send("y".repeat(1000));
      large.send("z".repeat(1000));
    }
    assertThat(engine.isAlive(large)).isFalse();
    assertThat(engine.isAlive(small)).isTrue();
  }

  @Test
  void signalsNeverCountAgainstAMailbox() throws Exception {
    var downs = new CountDownLatch(10_000);
    engine.spawn(
        new Behavior<Object>() {
          @Override
          public void onStart(Context<Object> self) {
            for (int i = 0; i < 10_000; i++) {
              self.spawn(Script.of(_ -> {}), SpawnOptions.MONITORED);
            }
          }

          @Override
          public void onMessage(Context<Object> self, Object message) {}

          @Override
          public void onDown(Context<Object> self, Down down) {
            downs.countDown();
          }
        },
        TEN);
    assertThat(downs.await(30, SECONDS)).isTrue();
  }

  @Test
  void aFloodOfTrappedExitCallsEndsItsReceiverLikeAFloodOfMessages() throws Exception {
    var trapping = new CountDownLatch(1);
    Pid<Object> receiver =
        engine.spawn(
            Script.of(
                self -> {
                  self.trapExits(true);
                  trapping.countDown();
                  unblock.await();
                }),
            TEN);
    CompletableFuture<Reason> end = engine.whenDown(receiver);
    assertThat(trapping.await(30, SECONDS)).isTrue();
    for (int i = 0; i < 11; i++) {
      assertThat(engine.isAlive(receiver)).isTrue();
      engine.exit(receiver, Reason.SHUTDOWN);
    }
    assertThat(engine.isAlive(receiver)).isFalse();
    assertThat(end.get(30, SECONDS)).isEqualTo(Reason.MAILBOX_OVERFLOW);
  }

  private Pid<Object> stuck(SpawnOptions options) {
    return engine.spawn(Script.of(_ -> unblock.await()), options);
  }
}
