package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** O1280. The one worker has a crowd's turns in its queue, and those are counted, not timed. */
class UrgentProcessTest {
  private static final int CROWD = 20_000;

  private final Engine engine = Engine.start(EngineSettings.named("urgent").withWorkers(1));
  private final AtomicInteger turns = new AtomicInteger();
  private volatile boolean isOver;

  @AfterEach
  void close() {
    isOver = true;
    engine.close();
  }

  @Test
  void itsTurnGoesAheadOfACrowd() throws Exception {
    assertThat(turnsBefore(true, pid -> pid.send("renew"))).isLessThan(CROWD / 4);
  }

  @Test
  void soItDoesForAMessageOfRecovery() throws Exception {
    assertThat(turnsBefore(true, pid -> WorkClass.RECOVERY.run(() -> pid.send("renew"))))
        .isLessThan(CROWD / 4);
  }

  @Test
  void anotherProcessWaitsBehindTheCrowd() throws Exception {
    assertThat(turnsBefore(false, pid -> pid.send("renew"))).isGreaterThan(CROWD / 4);
  }

  @Test
  void oneThatIsAlwaysBusyLeavesTheOthersTheirTurns() throws Exception {
    Pid<String> busy =
        spawn(
            true,
            (self, more) -> {
              if (!isOver) {
                self.pid().send(more);
              }
            });
    var left = new CountDownLatch(1000);
    List<Pid<String>> others =
        Stream.generate(() -> spawn(false, (_, _) -> left.countDown())).limit(1000).toList();
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();

    busy.send("more");
    others.forEach(pid -> pid.send("hello"));

    assertThat(left.await(30, SECONDS)).isTrue();
  }

  /** Each of the crowd feeds itself, so all are queued when one of them sends. */
  private int turnsBefore(boolean isUrgent, Consumer<Pid<String>> send) throws Exception {
    var before = new CompletableFuture<Integer>();
    Pid<String> keeper = spawn(isUrgent, (_, _) -> before.complete(turns.get()));
    var isDue = new AtomicBoolean();
    var started = new CountDownLatch(CROWD);
    Behavior<Boolean> member =
        (self, isFirst) -> {
          turns.incrementAndGet();
          if (isFirst) {
            started.countDown();
          } else if (isDue.getAndSet(false)) {
            turns.set(0);
            send.accept(keeper);
          }
          if (!isOver) {
            self.pid().send(false);
          }
        };
    List<Pid<Boolean>> crowd = Stream.generate(() -> engine.spawn(member)).limit(CROWD).toList();
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    crowd.forEach(pid -> pid.send(true));
    assertThat(started.await(30, SECONDS)).isTrue();

    isDue.set(true);
    return before.get(30, SECONDS);
  }

  private Pid<String> spawn(boolean isUrgent, Behavior<String> handler) {
    return engine.spawn(
        new Behavior<String>() {
          @Override
          public void onStart(Context<String> self) {
            self.setUrgent(isUrgent);
          }

          @Override
          public void onMessage(Context<String> self, String message) throws Exception {
            handler.onMessage(self, message);
          }
        });
  }
}
