package dev.troupe.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D56. A close waits for a drain that has begun, or that the JVM's exit is about to begin. */
class ClosingDuringADrainTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Closes its node from a shutdown hook, as a framework does with a bean. */
  static final class Framework {
    static void main() {
      Node node = Node.start().awaitReady(PATIENCE);
      drainSlowly(node).thenAccept(isAlive -> IO.println("Drained, alive: " + isAlive));
      Runtime.getRuntime().addShutdownHook(new Thread(node::close));
      System.exit(0);
    }
  }

  @Test
  void processesRunUntilTheDrainHasEnded() {
    Node node = Node.start().awaitReady(PATIENCE);
    CompletableFuture<Boolean> wasAlive = drainSlowly(node);
    CompletableFuture<Void> drain = node.drain();

    node.close();

    assertThat(wasAlive).isCompletedWithValue(true);
    assertThat(drain).succeedsWithin(PATIENCE);
  }

  @Test
  void aFrameworksShutdownHookDoesNotCutTheDrainShort(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process jvm =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Framework.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(jvm.waitFor(PATIENCE)).isTrue();
    } finally {
      jvm.destroyForcibly();
    }

    assertThat(Files.readString(output)).contains("Drained, alive: true");
  }

  /** Adds a task of two seconds, and tells whether a process was still alive at its end. */
  private static CompletableFuture<Boolean> drainSlowly(Node node) {
    Pid<String> bystander = node.spawn((_, _) -> {});
    var wasAlive = new CompletableFuture<Boolean>();
    node.onDrain(
        () ->
            CompletableFuture.runAsync(
                () -> wasAlive.complete(node.isAlive(bystander)),
                CompletableFuture.delayedExecutor(2, SECONDS)));
    return wasAlive;
  }
}
