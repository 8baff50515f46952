package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** What a process's turn shows of its mail's dates while it waits for a worker. */
class DatedMailTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final int OLD = WorkDate.of(-9 * SECOND);
  private static final int NEW = WorkDate.of(-SECOND);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Engine engine =
      Engine.start(EngineSettings.named("n"), new ManualClock(), scheduler);

  @Test
  void aDateTellsItsWayFromItsWaitAlsoAcrossTheWrap() {
    for (long arrival : new long[] {0, -SECOND, (1L << 47) - SECOND, Long.MAX_VALUE - SECOND}) {
      int date = WorkDate.of(arrival, SECOND / 2);
      assertThat(WorkDate.waited(date, arrival + 2 * SECOND) / 1e9).isBetween(1.99, 2.01);
      assertThat(WorkDate.age(date, arrival + 2 * SECOND) / 1e9).isBetween(2.49, 2.51);
      assertThat(WorkDate.older(WorkDate.of(arrival + 2 * SECOND), date)).isEqualTo(date);
    }
  }

  @Test
  void oldMailShowsBehindNewerMailUntilItIsHandled() {
    List<Integer> seen = new ArrayList<>();
    Pid<Object> pid = started((self, _) -> seen.add(owedSince(self.pid())));
    List.of(NEW, NEW, OLD, NEW).forEach(date -> send(engine, pid, date));
    assertThat(owedSince(pid)).isEqualTo(OLD);

    scheduler.runUpTo(Priority.RECOVERY);

    assertThat(seen).containsExactly(OLD, OLD, NEW, WorkDate.NONE);
  }

  @Test
  void aDatePassesOneForwarderAndIsNotPassedToRecovery() {
    Pid<Object> beyond = waiting();
    Pid<Object> reader = waiting();
    Pid<Object> recovering = waiting();
    List<Integer> seen = new ArrayList<>();
    Pid<Object> second =
        engine.spawn(
            (_, message) -> {
              beyond.send(message);
              seen.add(owedSince(beyond));
            });
    Pid<Object> forwarder =
        started(
            (_, message) -> {
              for (int times = 0; times < 2; times++) {
                reader.send(message);
                WorkClass.RECOVERY.run(() -> recovering.send(message));
                second.send(message);
              }
              seen.addAll(List.of(owedSince(reader), owedSince(recovering)));
            });

    send(engine, forwarder, OLD);
    scheduler.runUpTo(Priority.RECOVERY);

    assertThat(seen).containsExactly(OLD, WorkDate.NONE, WorkDate.NONE, WorkDate.NONE);
  }

  @Test
  void whatAHandlerHoldsUpItselfDoesNotCountAgainstItsNode() {
    try (Engine real = Engine.start(EngineSettings.named("real"))) {
      var isSent = new CompletableFuture<Boolean>();
      var age = new CompletableFuture<Long>();
      var handled = new int[1];
      long sentAt = System.nanoTime();
      Pid<Object> slow =
          real.spawn(
              (self, _) -> {
                isSent.join();
                LockSupport.parkNanos(SECOND / 100);
                if (++handled[0] == 100) {
                  age.complete(WorkDate.age(owedSince(self.pid()), sentAt));
                }
              });
      for (int count = 0; count < 101; count++) {
        send(real, slow, WorkDate.of(sentAt - 2 * SECOND));
      }
      isSent.complete(true);

      assertThat(age.join()).as("it counts from the end of a turn").isNegative();
    }
  }

  private Pid<Object> waiting() {
    return engine.spawn((_, _) -> {});
  }

  private Pid<Object> started(Behavior<Object> behavior) {
    Pid<Object> pid = engine.spawn(behavior);
    scheduler.runUpTo(Priority.RECOVERY);
    return pid;
  }

  private static void send(Engine on, Pid<Object> pid, int date) {
    FanOut<Object> fanOut = FanOut.lazy(on, "post", () -> "post", 16, date);
    fanOut.to(AnyPid.of(pid));
    fanOut.finish();
  }

  private static int owedSince(Pid<Object> pid) {
    return ((Process<?>) pid).owedSince();
  }
}
