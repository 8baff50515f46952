package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** W1886. */
class TargetTest {
  @ParameterizedTest
  @ValueSource(strings = {"stack_chat_1", "chat.1a", "[::1]"})
  void aUrlMayHaveAnyHostThatAnAddressMay(String host) throws Exception {
    var url = target("http://" + host + ":7501").url().resolve("api/status").toURL();

    assertThat(url.getHost()).isEqualTo(host);
    assertThat(url.getPort()).isEqualTo(7501);
  }

  @ParameterizedTest
  @ValueSource(strings = {"chat:7501", "http://chat:port", "http://:7501", "ftp://chat:7501"})
  void anyOtherIsExplained(String url) {
    assertThatThrownBy(target(url)::url).hasMessageContaining("http://HOST:PORT");
  }

  private static Target target(String url) {
    return CommandLine.populateCommand(new Target(), "--url", url);
  }
}
