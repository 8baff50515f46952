package dev.troupe.process.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Handlers that block hold up no other process, so an unrelated monitor fires in time (P2). */
class BlockingCrowdsTest {
  private final Engine engine = Engine.start(EngineSettings.named("blocking").withWorkers(2));
  private volatile boolean over;

  @AfterEach
  void close() {
    over = true;
    engine.close();
  }

  /** R5. Each waits as long as for a quick query to a database. */
  @Test
  void besideACrowdThatBlocksForTwoMilliseconds() {
    assertThatAMonitorFiresBeside(50_000, (_, _) -> sleep(2));
  }

  /** The control for R5: waits that are fifty times as long. */
  @Test
  void besideACrowdThatBlocksForATenthOfASecond() {
    assertThatAMonitorFiresBeside(50_000, (_, _) -> sleep(100));
  }

  /** R6. It stands for a look-up in DNS, a file on a slow disk, or a native driver. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void besideACrowdThatBlocksInNativeCode() {
    MethodHandle sleep = nativeSleep();
    assertThatAMonitorFiresBeside(
        2_000,
        (_, _) -> {
          try {
            while (!over) {
              var _ = (int) sleep.invokeExact(500_000);
            }
          } catch (Throwable impossible) {
            throw new AssertionError(impossible);
          }
        });
  }

  /** R5 and R6 together: no wait is long enough to be taken for a handler that spins. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void besideACrowdThatBlocksBrieflyInNativeCode() {
    MethodHandle sleep = nativeSleep();
    assertThatAMonitorFiresBeside(
        20_000,
        (_, _) -> {
          try {
            var _ = over ? 0 : (int) sleep.invokeExact(2_000);
          } catch (Throwable impossible) {
            throw new AssertionError(impossible);
          }
        });
  }

  /** The control for R6. */
  @Test
  void besideACrowdThatBlocksInJava() {
    assertThatAMonitorFiresBeside(
        2_000,
        (_, _) -> {
          while (!over) {
            sleep(500);
          }
        });
  }

  private void assertThatAMonitorFiresBeside(int count, Behavior<String> blocking) {
    List<Pid<String>> crowd = Stream.generate(() -> engine.spawn(blocking)).limit(count).toList();
    Pid<String> victim = engine.spawn((_, _) -> {});
    CompletableFuture<Reason> down = engine.whenDown(victim);
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();

    crowd.forEach(pid -> pid.send("go"));
    engine.kill(victim);

    assertThat(down).as("P2").succeedsWithin(5, SECONDS).isEqualTo(Reason.KILLED);
  }

  private void sleep(int millis) throws InterruptedException {
    if (!over) {
      Thread.sleep(millis);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle nativeSleep() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("usleep"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  }
}
