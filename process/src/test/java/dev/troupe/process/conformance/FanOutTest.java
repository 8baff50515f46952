package dev.troupe.process.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.runtime.FanOut;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.testing.Testbed;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One message for very many processes. */
class FanOutTest {
  private static final int CROWD = 20_000;
  private static final long PATIENCE = Testbed.PATIENCE.toSeconds();

  @Test
  void everyReceiverGetsFanOutsAndSingleMessagesOnceAndInOrder() throws Exception {
    int rounds = 60;
    var done = new CountDownLatch(CROWD);
    try (Engine engine = Engine.start(EngineSettings.named("crowded").withWorkers(4))) {
      List<Pid<Integer>> crowd =
          Stream.generate(() -> engine.spawn(countingTo(rounds, done))).limit(CROWD).toList();
      for (int round = 1; round <= rounds; round++) {
        if (round % 3 == 1) {
          for (Pid<Integer> member : crowd.reversed()) {
            member.send(round);
          }
        } else {
          engine.sendAll(crowd, round);
        }
      }
      assertThat(done.await(PATIENCE, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void laterMailWakesAReceiverThatTheFanOutHasNotWokenYet() throws Exception {
    try (Engine engine = Engine.start(EngineSettings.named("crowded"))) {
      var heard = new LinkedBlockingQueue<String>();
      Pid<String> first = engine.spawn((_, _) -> {});
      Pid<String> last = engine.spawn((_, message) -> heard.add(message));
      assertThat(engine.awaitQuiet(Testbed.PATIENCE)).isTrue();
      var unfinished = new FanOut<>(engine, "news", 0);
      for (int i = 0; i < CROWD; i++) {
        unfinished.to(AnyPid.of(first));
      }
      unfinished.finish();
      unfinished.to(AnyPid.of(last));
      assertThat(engine.awaitQuiet(Testbed.PATIENCE)).isTrue();
      assertThat(heard).isEmpty();

      last.send("urgent");
      assertThat(engine.awaitQuiet(Testbed.PATIENCE)).isTrue();
      assertThat(heard).containsExactly("news", "urgent");
    }
  }

  private static Behavior<Integer> countingTo(int last, CountDownLatch done) {
    var expected = new AtomicInteger();
    return (_, number) -> {
      assertThat(number).isEqualTo(expected.incrementAndGet());
      if (number == last) {
        done.countDown();
      }
    };
  }
}
