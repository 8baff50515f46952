package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D11: a stored value cannot steer the operator's terminal. */
class ControlCharactersTest {
  private static final String CONTROL_SEQUENCE_INTRODUCER = Character.toString(0x9B);

  @TempDir Path folder;

  @Test
  void areEscapedInJson() throws IOException {
    Files.writeString(folder.resolve("token"), "a".repeat(32));
    Path settings =
        Files.writeString(folder.resolve("troupe.properties"), "data = data\nadmin.token = token");
    var said = new StringWriter();
    try (Node node =
        Node.fromFile(settings).unsafeSingleCopy().start().awaitReady(Duration.ofMinutes(1))) {
      node.state().set("names", String.class).add(CONTROL_SEQUENCE_INTRODUCER + "2J").join();

      Troupe.commandLine()
          .setOut(new PrintWriter(said, true))
          .execute("get", "names", "--json", "-c", settings.toString());
    }

    assertThat(said.toString()).contains("\\u009B2J").doesNotContain(CONTROL_SEQUENCE_INTRODUCER);
  }
}
