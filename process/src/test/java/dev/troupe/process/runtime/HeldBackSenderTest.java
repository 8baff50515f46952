package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.schedule.Priority;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Senders are held back only while their receivers are not to blame. The test runs each task. */
class HeldBackSenderTest {
  private static final int BUDGET = 1 << 20;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ManualClock clock = new ManualClock();
  private final Engine engine =
      Engine.start(EngineSettings.named("held").withMailboxBudget(BUDGET), clock, scheduler);

  /** R17. The last message is too light to change the estimate, which counts whole KiB. */
  @Test
  void aReceiverThatFallsBehindAfterTheCensusIsEndedAtTheNextMessage() {
    Pid<Object> receiver = engine.spawn((self, _) -> self.postpone());
    runAll();
    for (int sent = 0; sent < 1_000 && !engine.budget.isFull(); sent++) {
      receiver.send(Bytes.copyOf(new byte[8_000]));
    }
    runAll();
    clock.advance(Duration.ofMillis(1_100), this::runAll);
    assertThat(engine.budget.isFull()).isTrue();
    assertThat(engine.isAlive(receiver)).isTrue();

    Process<?> process = (Process<?>) receiver;
    long kibibytes = process.budgetedBytes() >> 10;
    receiver.send(1);
    assertThat(process.budgetedBytes() >> 10).as("its mailbox, in KiB").isEqualTo(kibibytes);
    runAll();

    assertThat(engine.isAlive(receiver)).isFalse();
    assertThat(engine.budget.isFull()).isFalse();
  }

  private void runAll() {
    Priority[] all = Priority.values();
    scheduler.runUpTo(all[all.length - 1]);
  }
}
