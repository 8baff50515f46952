package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Pid;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DirectTurnTest {
  private static final int RECEIVERS = 2000;
  private static final String HEAVY = "x".repeat(8000);

  @Test
  void heavyLettersCountAgainstTheBudgetOnceTheyQueueUp() {
    try (Engine engine = Engine.start(EngineSettings.named("test").withWorkers(1))) {
      var handled = new AtomicInteger();
      var mostCounted = new AtomicLong();
      List<Pid<String>> idle =
          Stream.generate(
                  () ->
                      engine.<String>spawn(
                          (_, _) -> {
                            mostCounted.accumulateAndGet(engine.budget.usedBytes(), Math::max);
                            handled.incrementAndGet();
                          }))
              .limit(RECEIVERS)
              .toList();
      Pid<String> sender = engine.spawn((_, text) -> idle.forEach(pid -> pid.send(text)));

      // Until the loop is compiled it may take so long that a second worker takes over.
      await()
          .until(
              () -> {
                await().until(engine.scheduler::isQuiet);
                handled.set(0);
                sender.send(HEAVY);
                await().until(() -> handled.get() == RECEIVERS);
                return mostCounted.get() > RECEIVERS * 3L / 4 * HEAVY.length();
              });

      await().until(engine.scheduler::isQuiet);
      assertThat(engine.budget.usedBytes()).isZero();
    }
  }
}
