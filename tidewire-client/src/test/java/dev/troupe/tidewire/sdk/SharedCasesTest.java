package dev.troupe.tidewire.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The JavaScript client's tests, run on this client. */
class SharedCasesTest {
  private static final Path PACKAGE = Path.of("../clients/javascript");

  @Test
  void allPass() throws Exception {
    assumeTrue(
        Files.exists(PACKAGE.resolve("node_modules")) || "true".equals(System.getenv("CI")),
        "These tests need Node.js, and 'npm ci' in clients/javascript");
    var command =
        new ProcessBuilder("node", "--test", "--test-reporter=tap", "test/client.test.js")
            .directory(PACKAGE.toFile())
            .redirectErrorStream(true);
    command
        .environment()
        .put("TIDEWIRE_JAVA", Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));

    Process node = command.start();
    String output = node.inputReader().readAllAsString();

    assertThat(node.waitFor()).as(output).isZero();
    assertThat(output).containsPattern("# pass [1-9][0-9]");
  }
}
