package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** W12. What a stranger sends leaves nothing behind in the parser that all clients share. */
class InboundTest {
  private static final String MESSAGE = "{\"positions\":{\"hall\":\"9f3c2a7b10e4d586-42\"}}";

  /** A parser that keeps a name gives the same object for it again. */
  @Test
  void theNamesOfFieldsAreNotKept() throws Inbound.Invalid {
    assertThat(nameOfTheRoom()).isEqualTo("hall").isNotSameAs(nameOfTheRoom());
  }

  @Test
  void onlyUtf8IsRead() {
    assertThatThrownBy(() -> Inbound.parse(MESSAGE.getBytes(UTF_16BE)))
        .isInstanceOf(Inbound.Invalid.class);
  }

  private static String nameOfTheRoom() throws Inbound.Invalid {
    Inbound message = Inbound.parse(MESSAGE.getBytes(UTF_8));
    return message.resumption(Resumption.NONE).positions().orElseThrow().keySet().iterator().next();
  }
}
