package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullHeapTest {
  /** Fills the heap with its own state, to the last few bytes. */
  static final class Hog implements Behavior<String> {
    private final List<Object> kept = new LinkedList<>();

    @Override
    public void onMessage(Context<String> self, String go) {
      while (true) {
        kept.add(go);
      }
    }

    public static void main(String[] arguments) throws Exception {
      Engine engine = Engine.start(EngineSettings.named("full"));
      Pid<String> hog = engine.spawn(new Hog());
      CompletableFuture<Reason> end = engine.whenDown(hog);
      hog.send("go");
      IO.println("Ended with " + end.get(30, TimeUnit.SECONDS) + ", alive: " + engine.isAlive(hog));
      Runtime.getRuntime().halt(0);
    }
  }

  @Test
  void aProcessThatFillsTheHeapDiesAndItsMonitorsFire(@TempDir Path folder) throws Exception {
    Path log = folder.resolve("log");
    java.lang.Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                Hog.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(node.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(Files.readString(log))
          .contains("Ended with Crashed[exception=java.lang.OutOfMemoryError", "alive: false");
    } finally {
      node.destroyForcibly();
    }
  }
}
