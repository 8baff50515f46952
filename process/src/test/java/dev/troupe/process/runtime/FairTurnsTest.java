package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Processes that always have work must not keep the others from their turns. */
class FairTurnsTest {
  private static final int WORKERS = 2;
  private static final int RECEIVERS = 10_000;

  record Ping(Pid<String> replyTo) {}

  private final Engine engine = Engine.start(EngineSettings.named("fair").withWorkers(WORKERS));
  private final CountDownLatch unhandled = new CountDownLatch(RECEIVERS);
  private final Behavior<String> receiver = (_, _) -> unhandled.countDown();
  private final List<Pid<String>> receivers =
      Stream.generate(() -> engine.spawn(receiver)).limit(RECEIVERS).toList();
  private volatile boolean over;

  @AfterEach
  void close() {
    over = true;
    engine.close();
  }

  /** R1. A plain thread takes the same way as the network's thread and the timers'. */
  @Test
  void mailFromOutsideAndAMonitorArePromptBesideJobsThatWorkInSlices() throws Exception {
    Pid<String> victim = engine.spawn((_, _) -> {});
    var down = engine.whenDown(victim);
    startJobs(40 * WORKERS, this::slices);

    receivers.forEach(pid -> pid.send("hello"));
    engine.kill(victim);

    assertThat(down).as("P2").succeedsWithin(5, SECONDS).isEqualTo(Reason.KILLED);
    assertThatAllAreHandled();
  }

  /** R1, as F2: some receivers are behind, each well within its limit. */
  @Test
  void mailFromOutsideAndAMonitorArePromptBesideReceiversThatAreBehind() throws Exception {
    Pid<String> victim = engine.spawn((_, _) -> {});
    var down = engine.whenDown(victim);
    List<Pid<Integer>> behind =
        Stream.generate(() -> engine.<Integer>spawn((_, micros) -> compute(micros)))
            .limit(40 * WORKERS)
            .toList();
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    for (int count = 0; count < 45_000; count++) {
      behind.forEach(pid -> pid.send(6));
    }
    Thread.sleep(500);

    receivers.forEach(pid -> pid.send("hello"));
    engine.kill(victim);

    assertThat(down).as("P2").succeedsWithin(5, SECONDS).isEqualTo(Reason.KILLED);
    assertThatAllAreHandled();
  }

  /** The control for R1: the workers have time for the same mail if a process sends it. */
  @Test
  void mailFromAProcessIsPromptBesideJobsThatWorkInSlices() throws Exception {
    Pid<String> sender = engine.spawn((_, text) -> receivers.forEach(pid -> pid.send(text)));
    startJobs(40 * WORKERS, this::slices);

    sender.send("hello");

    assertThatAllAreHandled();
  }

  /** R8. */
  @Test
  void aLargeFanOutReachesEverybodyBesideJobsThatMakeCalls() throws Exception {
    startJobs(2_000, this::calls);

    engine.sendAll(receivers, "hello");

    assertThatAllAreHandled();
  }

  /** R8, where the turns that are in its way are long, and not those of new workers. */
  @Test
  void aLargeFanOutReachesEverybodyBesideJobsThatWorkInSlices() throws Exception {
    startJobs(10 * WORKERS, () -> slices(100));

    engine.sendAll(receivers, "hello");

    assertThatAllAreHandled();
  }

  /** The control for R8: the workers have time for the same mail if it is sent one by one. */
  @Test
  void aLoopOfSendsReachesEverybodyBesideJobsThatMakeCalls() throws Exception {
    startJobs(2_000, this::calls);

    receivers.forEach(pid -> pid.send("hello"));

    assertThatAllAreHandled();
  }

  private void startJobs(int count, Supplier<Behavior<Object>> job) throws InterruptedException {
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    List<Pid<Object>> jobs = Stream.generate(() -> engine.spawn(job.get())).limit(count).toList();
    jobs.forEach(pid -> pid.send("go"));
    Thread.sleep(2_000);
  }

  /** Computes for 20 microseconds at a time, and then asks itself for more. */
  private Behavior<Object> slices() {
    return slices(20);
  }

  private Behavior<Object> slices(int micros) {
    return (self, more) -> {
      compute(micros);
      if (!over) {
        self.pid().send(more);
      }
    };
  }

  /** Takes one job after another from a feeder, and makes a blocking call for each. */
  private Behavior<Object> calls() {
    Pid<Ping> server = engine.spawn((_, ping) -> ping.replyTo().send("pong"));
    Pid<Pid<Object>> feeder = engine.spawn((_, worker) -> worker.send("job"));
    return (self, _) -> {
      server.call(Ping::new, Duration.ofMinutes(1));
      if (!over) {
        feeder.send(self.pid());
      }
    };
  }

  private static void compute(int micros) {
    for (long start = System.nanoTime(); System.nanoTime() - start < micros * 1_000L; ) {
      Thread.onSpinWait();
    }
  }

  private void assertThatAllAreHandled() throws InterruptedException {
    var _ = unhandled.await(10, SECONDS);
    assertThat(unhandled.getCount()).as("receivers without a turn after 10 s").isZero();
  }
}
