package dev.troupe.tidewire.gateway;

import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Three servers in this JVM that keep posts on disk, with their server APIs. */
final class DurableServers implements AutoCloseable {
  private static final String KEY = "k".repeat(32);
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

  final ApiCaller api;

  private final Tokens tokens;
  private final List<Server> servers = new ArrayList<>();
  private final List<ServerApi> apis = new ArrayList<>();

  DurableServers(Path folder, Hooks hooks) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var cluster = new InJvmCluster().init(folder.resolve("cluster"), 3);
    for (int node = 0; node < 3; node++) {
      servers.add(
          Server.start(
              cluster.builder("n" + node),
              tokens,
              ANY_PORT,
              Limits.DEFAULT.withFramesPerSecond(100_000),
              it -> new Chat(it, Server.RESTARTS, Duration.ofHours(1), hooks)));
    }
    servers.forEach(server -> server.node().awaitReady(Talker.PATIENCE));
    servers.forEach(server -> server.chat().whenMembersAreListed().join());
    Path key = Files.writeString(folder.resolve("key"), KEY);
    for (Server server : servers) {
      apis.add(new ServerApi(server.chat(), key, ANY_PORT));
    }
    api = apiOf(0);
  }

  ApiCaller apiOf(int node) {
    return new ApiCaller(apis.get(node).uri(), "Bearer " + KEY);
  }

  URI uriOf(int node) {
    return servers.get(node).gateway().uri();
  }

  String tokenOf(String user) {
    return tokens.sign(user, Talker.TOKEN_LIFE);
  }

  Node node() {
    return servers.getFirst().node();
  }

  Chat chat() {
    return servers.getFirst().chat();
  }

  /** It returns once the other nodes can tell that the user is online. */
  Talker signIn(int node, String user, String... rooms) {
    Talker talker = Talker.signIn(servers.get(node).gateway().uri(), tokens, user, rooms);
    await()
        .atMost(Talker.PATIENCE)
        .until(() -> servers.get(node).chat().sessionsNotYetPresent() == 0);
    return talker;
  }

  Talker resume(int node, String user, Map<String, String> positions) {
    return Talker.resume(servers.get(node).gateway().uri(), tokens, user, positions);
  }

  /** Posts through the API, and returns the position. */
  String post(String room, String author, String text) {
    String body =
        "{'author':'%s','text':'%s','key':'%s'}".formatted(author, text, UUID.randomUUID());
    return await()
        .atMost(Talker.PATIENCE)
        .pollDelay(Duration.ZERO)
        .until(
            () -> api.callWithTag("POST", "/v1/rooms/" + room + "/posts", body),
            it -> it.status() < 429)
        .text("position");
  }

  @Override
  public void close() {
    apis.forEach(ServerApi::close);
    servers.parallelStream().forEach(Server::close);
  }
}
