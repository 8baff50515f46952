package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * R12: overdue signals get 7/8 of a worker's time, and recovery half, however long live turns are.
 * Each test gives the one worker a second of deferred work.
 */
class SharesOfTimeTest {
  private static final int CROWD = 20_000;
  private static final int SHORT_SLICE_MICROS = 2;
  private static final int LONG_SLICE_MICROS = 200;

  private final Engine engine = Engine.start(EngineSettings.named("shared").withWorkers(1));
  private volatile boolean over;

  @AfterEach
  void close() {
    over = true;
    engine.close();
  }

  /** It is due after 1.4 s. A lost node is noticed after 3 s, which leaves two for P2. */
  @Test
  @KnownBug("R12")
  void signalsGetTheirShareBesideLongTurns() throws Exception {
    assertThat(timeFor(WorkClass.SIGNAL, LONG_SLICE_MICROS)).isLessThan(Duration.ofSeconds(2));
  }

  /** It is due after 2 s. */
  @Test
  @KnownBug("R12")
  void recoveryGetsItsShareBesideLongTurns() throws Exception {
    assertThat(timeFor(WorkClass.RECOVERY, LONG_SLICE_MICROS)).isLessThan(Duration.ofSeconds(3));
  }

  /** The control. */
  @Test
  void bothGetTheirShareBesideShortTurns() throws Exception {
    assertThat(timeFor(WorkClass.SIGNAL, SHORT_SLICE_MICROS)).isLessThan(Duration.ofSeconds(2));
    assertThat(timeFor(WorkClass.RECOVERY, SHORT_SLICE_MICROS)).isLessThan(Duration.ofSeconds(3));
  }

  private Duration timeFor(WorkClass workClass, int sliceMicros) throws InterruptedException {
    var left = new CountDownLatch(CROWD);
    Behavior<String> member =
        (_, _) -> {
          compute(1_000_000 / CROWD);
          left.countDown();
        };
    Behavior<String> job =
        (self, more) -> {
          compute(sliceMicros);
          if (!over) {
            self.pid().send(more);
          }
        };
    List<Pid<String>> crowd = Stream.generate(() -> engine.spawn(member)).limit(CROWD).toList();
    List<Pid<String>> jobs = Stream.generate(() -> engine.spawn(job)).limit(8).toList();
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    over = false;
    jobs.forEach(pid -> pid.send("go"));
    Thread.sleep(500);

    long start = System.nanoTime();
    workClass.run(() -> crowd.forEach(pid -> pid.send("news")));
    var _ = left.await(20, SECONDS);
    over = true;
    return Duration.ofNanos(System.nanoTime() - start);
  }

  private static void compute(int micros) {
    for (long start = System.nanoTime(); System.nanoTime() - start < micros * 1_000L; ) {
      Thread.onSpinWait();
    }
  }
}
