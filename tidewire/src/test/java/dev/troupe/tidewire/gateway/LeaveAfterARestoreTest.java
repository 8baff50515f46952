package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.NodeBuilder;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** W820. While Ada's phone is away the cluster is restored, and she posts and leaves the room. */
class LeaveAfterARestoreTest {
  private final List<Server> servers = new ArrayList<>();
  private final InJvmCluster cluster;
  private final Tokens tokens;
  private List<JsonNode> beforeLeft = List.of();

  LeaveAfterARestoreTest(@TempDir Path folder) throws IOException {
    cluster = new InJvmCluster().init(folder.resolve("cluster"), 3);
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
  }

  @BeforeEach
  void restoreLeaveAndReturn() {
    Talker phone = Talker.signIn(start(node -> node), tokens, "ada", "hall");
    post(phone, "seen");
    phone.hear("seen");
    phone.close();
    stop();

    cluster.names().forEach(name -> cluster.builder(name).cluster("restored").markRestored());
    URI restored = start(node -> node.cluster("restored"));
    Talker laptop = Talker.signIn(restored, tokens, "ada");
    post(laptop, "missed");
    await().atMost(PATIENCE).until(() -> type(laptop.ask("leave", "hall")).equals("done"));

    Talker back = Talker.resume(restored, tokens, "ada", phone.positions());
    back.first("left");
    beforeLeft = back.heard().stream().takeWhile(it -> !type(it).equals("left")).toList();
  }

  @AfterEach
  void stop() {
    servers.parallelStream().forEach(Server::close);
    servers.clear();
  }

  @Test
  void thePhoneGetsThePostOrIsToldOfALoss() {
    assertThat(beforeLeft)
        .anyMatch(it -> type(it).equals("post") || it.path("lost").asBoolean(false));
  }

  @Test
  void itGetsThePost() {
    assertThat(beforeLeft).anyMatch(it -> it.path("text").asString().equals("missed"));
  }

  private URI start(UnaryOperator<NodeBuilder> changes) {
    for (String name : cluster.names()) {
      servers.add(
          Server.start(
              changes.apply(cluster.builder(name)),
              tokens,
              new InetSocketAddress("127.0.0.1", 0),
              Limits.DEFAULT,
              node -> new Chat(node, Server.RESTARTS, Hooks.none())));
    }
    servers.forEach(server -> server.node().awaitReady(PATIENCE));
    return servers.getFirst().gateway().uri();
  }

  private static void post(Talker talker, String text) {
    await().atMost(PATIENCE).until(() -> type(talker.post("hall", text, text)).equals("accepted"));
  }
}
