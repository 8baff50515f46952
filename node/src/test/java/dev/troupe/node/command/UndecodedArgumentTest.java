package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D760. */
class UndecodedArgumentTest {
  @ParameterizedTest
  @ValueSource(strings = {"get", "whereis", "revive"})
  void aNameThatTheLocaleCouldNotDecodeIsRefused(String command) {
    var err = new StringWriter();

    int status =
        Troupe.commandLine().setErr(new PrintWriter(err)).execute(command, "room/zo\uFFFD");

    assertThat(status).isEqualTo(2);
    assertThat(err.toString()).contains("LC_ALL=C.UTF-8");
  }
}
