package dev.troupe.tidewire.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** W46. A token is for the user that was named, or there is none. */
class TokenCommandTest {
  private record Invocation(int status, String out, String err) {}

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"ada", "zoë", "@@ada"})
  void aNameIsTakenAsItIs(String user) throws IOException {
    assertThat(userOf(token(user))).isEqualTo(user);
  }

  /** Tests run in their module's folder. A temporary file's path may be too long for a name. */
  @Test
  void alsoIfItIsAnAtSignAndTheNameOfAFile() throws IOException {
    assertThat(Path.of("pom.xml")).exists();

    assertThat(userOf(token("@pom.xml"))).isEqualTo("@pom.xml");
  }

  @Test
  void aNameThatTheLocaleCouldNotDecodeIsRefused() throws IOException {
    Invocation refused = token("zo\uFFFD\uFFFD");

    assertThat(refused.status()).isEqualTo(2);
    assertThat(refused.out()).isEmpty();
    assertThat(refused.err()).contains("UTF-8");
  }

  private Invocation token(String user) throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var out = new StringWriter();
    var err = new StringWriter();
    int status =
        Tidewire.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute("token", "--secret", secret.toString(), user);
    return new Invocation(status, out.toString(), err.toString());
  }

  private static String userOf(Invocation token) {
    assertThat(token.status()).as(token.err()).isZero();
    byte[] claims = Base64.getUrlDecoder().decode(token.out().split("\\.", -1)[1]);
    return JsonMapper.shared().readTree(claims).path("sub").asString();
  }
}
