package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D15. A node that would run out of direct memory under load does not start. */
class DirectMemoryTest {
  @TempDir Path folder;

  @Test
  void aRetentionThatIsLargerThanTheJvmAllowsIsRefused() {
    NodeBuilder builder = Node.builder().set("retention-mb", "1000000");

    assertThatThrownBy(() -> builder.start().close())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("retention-mb", "-XX:MaxDirectMemorySize");
  }

  /** Some tools that size a JVM for its container set this limit by themselves. */
  @Test
  void soIsALimitThatIsTooSmallForTheDefaults() throws Exception {
    assertThat(outputOfANodeWith("-XX:MaxDirectMemorySize=10M"))
        .contains("-XX:MaxDirectMemorySize")
        .doesNotContain("STARTED");
  }

  @Test
  void butNotOneThatIsLargeEnough() throws Exception {
    assertThat(outputOfANodeWith("-XX:MaxDirectMemorySize=80m")).contains("STARTED");
  }

  private String outputOfANodeWith(String option) throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                option,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Starter.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      node.waitFor(50, TimeUnit.SECONDS);
    } finally {
      node.destroyForcibly().waitFor();
    }
    return Files.readString(output);
  }

  static final class Starter {
    private Starter() {}

    public static void main(String[] arguments) {
      try (Node _ = Node.builder().start()) {
        System.out.println("STARTED");
      }
    }
  }
}
