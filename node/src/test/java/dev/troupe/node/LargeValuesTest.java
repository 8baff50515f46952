package dev.troupe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.state.SharedRegister;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads that are within every documented limit may be slow or fail, but harm no node. */
class LargeValuesTest {
  @TempDir Path folder;

  /** S6. One turn of the store makes 2,048 answers, whatever their size, and holds them all. */
  @Test
  @KnownBug("S6")
  void aNodeOutlivesFiveThousandReadsOfOneLargeRegister() throws Exception {
    assertThat(outputOf(1_000_000)).contains("SURVIVED");
  }

  @Test
  void control_andOfASmallOne() throws Exception {
    assertThat(outputOf(1_000)).contains("SURVIVED");
  }

  /** With half the heap that docs/operations.md gives. With all of it, it dies in most runs. */
  private String outputOf(int bytes) throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseG1GC",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Readers.class.getName(),
                folder.resolve("data").toString(),
                Integer.toString(bytes))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      node.waitFor(50, TimeUnit.SECONDS);
    } finally {
      node.destroyForcibly().waitFor();
    }
    return Files.readString(output, UTF_8);
  }

  /** As when 5,000 processes start, and each reads the same settings. None keeps the value. */
  static final class Readers {
    private Readers() {}

    public static void main(String[] arguments) {
      try (Node node =
          Node.builder().dataFolder(Path.of(arguments[0])).unsafeSingleCopy().start()) {
        node.awaitReady(Duration.ofSeconds(30));
        SharedRegister<String> settings = node.state().register("settings", String.class);
        settings.set("x".repeat(Integer.parseInt(arguments[1]))).join();
        var reads =
            IntStream.range(0, 5_000)
                .mapToObj(_ -> settings.read().handle((_, failure) -> failure == null))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(reads).join();
        settings.set("small").retrying(Duration.ofSeconds(20)).join();
        System.out.println("SURVIVED");
      }
    }
  }
}
