package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W1220. Ada's phone first signed in on a node whose clock was 30 s ahead. */
class SinceTest {
  @Test
  void itIsToldOfAStayThatEndedBeforeItsSince(@TempDir Path folder) throws IOException {
    try (var servers = new StallingServers(folder, 3, Hooks.none())) {
      Talker phone = servers.signIn(0, "ada");
      long since = phone.first("signed_in").path("time").asLong() + 30_000;
      phone.close();
      Talker laptop = servers.signIn(1, "ada", "hall");
      laptop.say("hall", "hello");
      assertThat(type(laptop.ask("leave", "hall"))).isEqualTo("done");

      Talker back = servers.connect(2);
      back.send(
          Map.of(
              "type", "sign_in",
              "token", servers.token("ada"),
              "positions", Map.of(),
              "left", Map.of(),
              "since", since));

      back.first("left");
      assertThat(back.heard("post")).hasSize(1);
    }
  }
}
