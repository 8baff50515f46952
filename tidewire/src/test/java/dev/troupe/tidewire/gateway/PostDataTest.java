package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostDataTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"z\":[1,null,{}],\"a\":\"<b>\\\"🌊\\n\"}",
        "123456789012345678901234567890",
        "0.12345678901234567890123456789",
        "1.50",
        "1E+999999999",
        "false",
        "\"\""
      })
  void dataReachesClientsAsItWasSent(String data) throws Inbound.Invalid {
    assertThat(delivered("\"data\": " + data)).endsWith("\"text\":\"\",\"data\":" + data + "}");
  }

  @Test
  void nullIsNoData() throws Inbound.Invalid {
    assertThat(delivered("\"text\":\"a\",\"data\":null")).doesNotContain("data");
    assertThatThrownBy(() -> delivered("\"data\":null")).hasMessageContaining("'text'");
  }

  @Test
  void theLimitCountsBytesHoweverTheyAreSpelled() throws Inbound.Invalid {
    assertThat(delivered("\"data\":\"" + "\\u0436".repeat(2499) + "\"")).contains("ж".repeat(2499));
    assertThatThrownBy(() -> delivered("\"data\":\"" + "ж".repeat(2500) + "\""))
        .hasMessageContaining("5000 bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\\ud800\"", "{\"\\udc00\":1}", "{\"a\":1,\"a\":2}", "1e99999999999"})
  void dataThatCannotBePassedOnIsInvalid(String data) {
    assertThatThrownBy(() -> delivered("\"data\":" + data)).isInstanceOf(Inbound.Invalid.class);
  }

  private static String delivered(String fields) throws Inbound.Invalid {
    String message = "{\"type\":\"post\",\"id\":1,\"room\":\"hall\"," + fields + "}";
    var say = (Request.Say) Inbound.parse(message.getBytes(UTF_8)).request(0);
    var post = new Post("ada", say.text(), say.data(), 1);
    return new String(
        Outbound.event(new Event.Published<>("hall", new Position(1, 1), null, post)), UTF_8);
  }
}
