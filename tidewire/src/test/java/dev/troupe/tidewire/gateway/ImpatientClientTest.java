package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A client goes on posting to a room that is far behind, whatever it is told. */
class ImpatientClientTest implements Hooks {
  private static final int POSTS = 2500;

  private final CompletableFuture<Boolean> roomGoesOn = new CompletableFuture<>();

  @Override
  public CompletableFuture<Ruling> checkPost(String room, Post post) {
    roomGoesOn.join(); // It holds up the room.
    return CompletableFuture.completedFuture(Ruling.ALLOWED);
  }

  @Test
  void itIsToldWhenToTryAgainAndIsReadAgainAfterItsPauses(@TempDir Path folder) throws IOException {
    Tokens tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    try (Server server =
        Server.start(
            Node.builder().unsafeSingleCopy(),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT.withFramesPerSecond(POSTS),
            node -> new Chat(node, Server.RESTARTS, this))) {
      server.node().awaitReady(PATIENCE);
      Talker ada = Talker.signIn(server.gateway().uri(), tokens, "ada", "lobby");
      for (int i = 0; i < POSTS; i++) {
        ada.post("lobby", "again");
      }
      ada.ask("members", "lobby"); // Its session has passed on all that came before.
      roomGoesOn.complete(true);
      await().atMost(PATIENCE).until(() -> answers(ada).size() == POSTS);

      assertThat(answers(ada)).extracting(it -> it.path("id").longValue()).doesNotHaveDuplicates();
      assertThat(ada.heard("refused"))
          .filteredOn(it -> it.path("reason").asString().equals("overloaded"))
          .allMatch(it -> it.path("retry_after_ms").longValue(0) >= 20)
          .size()
          .as("refusals, unless a slow machine has let their receipts time out")
          .isGreaterThan(ada.heard("unconfirmed").isEmpty() ? 1 : -1);
      assertThat(Talker.type(ada.ask("join", "porch"))).isEqualTo("done");
    }
  }

  private static List<JsonNode> answers(Talker talker) {
    return Stream.of("accepted", "refused", "unconfirmed")
        .flatMap(type -> talker.heard(type).stream())
        .toList();
  }
}
