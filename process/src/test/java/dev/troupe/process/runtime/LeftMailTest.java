package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.UnhandledMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;

/** A process is cut short while it runs, on real threads. */
class LeftMailTest {
  private static final int JOBS = 20_000;
  private static final Reason CUT = new Reason.Shutdown("cut short");

  private final Engine engine = Engine.start(EngineSettings.of(new NodeId("a", 1)));
  private final Queue<Object> handled = new ConcurrentLinkedQueue<>();
  private final CountDownLatch allSent = new CountDownLatch(1);
  private final CountDownLatch underWay = new CountDownLatch(100);

  @AfterEach
  void close() {
    engine.close();
  }

  @RepeatedTest(20)
  void eachMessageIsEitherHandledOrLeft() throws Exception {
    List<Object> all =
        handledAndThenLeft(
            (_, job) -> {
              allSent.await();
              note(job);
            },
            false);

    assertThat(all).isEqualTo(IntStream.range(0, JOBS).boxed().toList());
  }

  @RepeatedTest(20)
  void noneIsBothIfItIsKilledInAReceive() throws Exception {
    List<Object> all =
        handledAndThenLeft(
            (self, job) -> {
              allSent.await();
              note(job);
              while (true) {
                self.receive(Duration.ofMinutes(1)).ifPresent(this::note);
              }
            },
            true);

    assertThat(all).isEqualTo(all.stream().distinct().sorted().toList());
  }

  private List<Object> handledAndThenLeft(Behavior<Integer> behavior, boolean kills)
      throws InterruptedException {
    AnyPid<Integer> pid = AnyPid.of(engine.spawn(behavior));
    var down = engine.whenDown(pid);
    IntStream.range(0, JOBS).forEach(job -> pid.deliverAs(Addressing.BY_NAME, 0, job, 16));
    allSent.countDown();
    underWay.await();

    var left = engine.cutShort(pid, CUT);
    if (kills) {
      engine.evict(pid, Reason.KILLED);
    }

    assertThat(down.join()).isEqualTo(kills ? Reason.KILLED : CUT);
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    List<Object> all = new ArrayList<>(handled);
    left.get().stream().map(UnhandledMessage::message).forEach(all::add);
    return all;
  }

  private void note(Integer job) {
    handled.add(job);
    underWay.countDown();
  }
}
