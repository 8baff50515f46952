package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A crowd of handlers that compute for long holds up no other process. */
@EnabledOnOs(OS.LINUX)
@Deadlines
class BusyHandlersTest {
  private static final int CROWD = Math.min(1000, 250 * Suite.cores());
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration CALL = Suite.deadline(Duration.ofSeconds(1));
  private static final Duration SIGNAL = Suite.deadline(Duration.ofSeconds(5));

  record Ping(Pid<String> replyTo) {}

  private final Engine engine = Engine.start(EngineSettings.named("busy"));
  private final Pid<Ping> bystander = engine.spawn((_, ping) -> ping.replyTo().send("pong"));
  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger finished = new AtomicInteger();
  private volatile boolean over;
  private volatile Object garbage = "";

  @AfterEach
  void close() {
    over = true;
    engine.close();
  }

  @Test
  void callsAndMonitorsAreQuickWhileAllOfACrowdComeToSpin() throws Exception {
    Set<String> coresBefore = coresOfAllThreads();
    setGoing(() -> !over);

    pingUntil(() -> begun.get() == CROWD);
    var down = engine.whenDown(bystander);
    engine.kill(bystander);
    assertThat(down.get(SIGNAL.toMillis(), MILLISECONDS)).isEqualTo(Reason.KILLED);

    assertThatAllFinish();
    await().atMost(PATIENCE).until(() -> coresOfAllThreads().equals(coresBefore));
  }

  @Test
  void callsAreQuickBesideACrowdThatAllocates() {
    setGoing(
        () -> {
          garbage = new byte[64];
          return !over;
        });

    long end = System.nanoTime() + SECONDS.toNanos(3);
    pingUntil(() -> System.nanoTime() - end > 0);

    assertThatAllFinish();
  }

  private void setGoing(BooleanSupplier goesOn) {
    Behavior<String> busy =
        (_, _) -> {
          begun.incrementAndGet();
          while (goesOn.getAsBoolean()) {
            Thread.onSpinWait();
          }
          finished.incrementAndGet();
        };
    List<Pid<String>> crowd = Stream.generate(() -> engine.spawn(busy)).limit(CROWD).toList();
    engine.sendAll(crowd, "go");
  }

  private void pingUntil(BooleanSupplier done) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .atMost(PATIENCE)
        .until(() -> bystander.call(Ping::new, CALL) != null && done.getAsBoolean());
  }

  /** So none has been killed for being busy, and none forgotten. */
  private void assertThatAllFinish() {
    over = true;
    await().atMost(PATIENCE).until(() -> finished.get() == CROWD);
  }

  private static Set<String> coresOfAllThreads() throws IOException {
    var cores = new TreeSet<String>();
    try (var threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try (var lines = Files.lines(thread.resolve("status"))) {
          lines.filter(line -> line.startsWith("Cpus_allowed_list")).forEach(cores::add);
        } catch (IOException | UncheckedIOException _) {
          // It has just ended.
        }
      }
    }
    return cores;
  }
}
