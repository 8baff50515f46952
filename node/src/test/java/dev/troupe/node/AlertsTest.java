package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The shipped alert rules, as Prometheus itself evaluates them. */
class AlertsTest {
  /** D2557. */
  @Test
  void anAlertFiresWhenANodeDiesAndWhenAllDo() throws Exception {
    Process promtool;
    try {
      promtool =
          new ProcessBuilder("promtool", "test", "rules", "src/test/resources/alerts-test.yaml")
              .redirectErrorStream(true)
              .start();
    } catch (IOException missing) {
      assumeTrue("true".equals(System.getenv("CI")), "This test needs Prometheus's promtool");
      throw missing;
    }
    String output = promtool.inputReader().readAllAsString();

    assertThat(promtool.waitFor()).as(output).isZero();
    assertThat(output).contains("SUCCESS");
  }
}
