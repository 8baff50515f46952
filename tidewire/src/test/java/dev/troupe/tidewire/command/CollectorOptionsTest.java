package dev.troupe.tidewire.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectorOptionsTest {
  /** W1001. */
  @Test
  void aCollectionInAQuietMomentLeavesTheHeapItsSize(@TempDir Path folder) throws IOException {
    Path program =
        Files.writeString(
            folder.resolve("Quiet.java"),
            "void main() { System.gc(); IO.println(Runtime.getRuntime().totalMemory() >> 20); }");
    var run =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@src/main/resources/dev/troupe/tidewire/command/collector.options",
            "-XX:InitialHeapSize=256m",
            "-Xmx256m",
            program.toString());

    assertThat(run.redirectErrorStream(true).start().inputReader().lines()).contains("256");
  }
}
