package dev.troupe.tidewire.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troupe.suite.Cores;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the npm package's own scripts as part of the suite. */
@Cores(1)
class JavaScriptClientTest {
  private static final Path PACKAGE = Path.of("../clients/javascript");

  @ParameterizedTest
  @ValueSource(strings = {"test", "check"})
  void itsScriptPasses(String script) throws Exception {
    assumeTrue(
        Files.exists(PACKAGE.resolve("node_modules")) || "true".equals(System.getenv("CI")),
        "The JavaScript client's tests need Node.js, and 'npm ci' in clients/javascript");

    Process npm =
        new ProcessBuilder("npm", "--offline", "--no-update-notifier", "run", script)
            .directory(PACKAGE.toFile())
            .redirectErrorStream(true)
            .start();
    String output = npm.inputReader().readAllAsString();

    assertThat(npm.waitFor()).as(output).isZero();
  }
}
