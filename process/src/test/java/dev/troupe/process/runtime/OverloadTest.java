package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OverloadTest {
  @ParameterizedTest
  @EnumSource
  void aNodeWithA512MiBHeapSurvivesLogsAndSignals(Overloads.Kind kind, @TempDir Path folder)
      throws Exception {
    Path log = folder.resolve("log");
    java.lang.Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Overloads.class.getName(),
                kind.name())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(node.waitFor(4, TimeUnit.MINUTES)).isTrue();
      String output = Files.readString(log);
      assertThat(node.exitValue()).as(output).isZero();
      assertThat(output).contains("MAILBOX_OVERFLOW");
      assertThat(output.lines()).hasSizeLessThan(50);
    } finally {
      node.destroyForcibly();
    }
  }
}
