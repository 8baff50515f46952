package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Position;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Durable posts, as clients and hooks see them. */
class HistoryTest implements Hooks {
  private final List<String> announced = new CopyOnWriteArrayList<>();
  private final List<Event<Post>> exported = new CopyOnWriteArrayList<>();
  private final Path folder;
  private final Tokens tokens;
  private volatile boolean isHookDown;

  HistoryTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
  }

  @Override
  public void onPublished(String room, Position position, Post post) {
    if (isHookDown) {
      throw new IllegalStateException("a failure that the test has asked for");
    }
    announced.add(post.text());
  }

  @Override
  public Optional<Exporter<Post>> exporter() {
    return Optional.of(exported::addAll);
  }

  @Test
  void postsPositionsAndKeysOutliveARestartAndHistoryEndsAtTheJoin() {
    Map<String, String> positions;
    JsonNode keyed;
    try (var server = start();
        Talker ada = server.signIn("ada", "hall")) {
      ada.say("hall", "secret");
      try (Talker bob = server.signIn("bob", "hall")) {
        ada.say("hall", "a");
        bob.hear("a");
        positions = bob.positions();
      }
      ada.say("hall", "b");
      keyed = ada.post("hall", "c", "key");
    }

    try (var server = start();
        Talker ada = server.signIn("ada");
        Talker bob = Talker.resume(server.uri(), tokens, "bob", positions)) {
      ada.first("live");
      bob.first("live");
      JsonNode retry = ada.post("hall", "c", "key");

      assertThat(retry.path("position")).isEqualTo(keyed.path("position"));
      assertThat(retry.path("repeat").asBoolean()).isTrue();
      assertThat(bob.heard("post")).map(HistoryTest::text).containsExactly("b", "c");
      assertThat(bob.heard("gap")).noneMatch(gap -> gap.path("lost").asBoolean());
      assertThat(pages(bob, 2)).containsExactly(List.of("b", "c"), List.of("a"));
      assertThat(pages(ada, 9)).containsExactly(List.of("secret", "a", "b", "c"));
    }
  }

  @Test
  void hooksSeeEachPostInOrderAndLongPostsComeInShorterPages() {
    List<String> texts = IntStream.range(0, 100).mapToObj(it -> it + "x".repeat(3000)).toList();
    try (var server = start();
        Talker ada = server.signIn("ada", "hall")) {
      texts.forEach(text -> ada.say("hall", text));

      List<List<String>> pages = pages(ada, 200);

      assertThat(pages).hasSizeGreaterThan(1);
      assertThat(pages.reversed().stream().flatMap(List::stream)).isEqualTo(texts);
      await()
          .atMost(Talker.PATIENCE)
          .until(() -> announced.size() == texts.size() && exported.size() == texts.size());
      assertThat(announced).isEqualTo(texts);
    }
  }

  /** W1322. */
  @Test
  void aPostThatOnPublishedHasMissedIsToldOfAndComesAfterARestart() {
    isHookDown = true;
    try (var server = start();
        Talker ada = server.signIn("ada", "hall")) {
      var registry = new SimpleMeterRegistry();
      server.server().node().metrics().bindTo(registry);
      List.of("a", "b").forEach(text -> ada.say("hall", text));

      await()
          .atMost(Talker.PATIENCE)
          .until(
              () ->
                  registry.find("troupe.export.stuck.seconds").tag("topic", "room/hall").gauge()
                      != null);
      assertThat(registry.get("troupe.exports.stuck").gauge().value()).isOne();
    }
    isHookDown = false;

    try (var server = start();
        Talker ada = server.signIn("ada")) {
      ada.first("live");
      await().atMost(Talker.PATIENCE).until(() -> announced.equals(List.of("a", "b")));
    }
  }

  @Test
  void aStrangerAndABadRequestGetNothing() {
    try (var server = start();
        Talker ada = server.signIn("ada", "hall");
        Talker eve = server.signIn("eve")) {
      ada.say("hall", "secret");

      assertThat(type(eve.ask("history", "hall"))).isEqualTo("refused");
      for (String bad :
          List.of(
              "'limit':0",
              "'limit':201",
              "'limit':1.5",
              "'limit':'9'",
              "'before':'now'",
              "'before':7")) {
        JsonNode answer = ada.request("'type':'history','room':'hall'," + bad);
        assertThat(answer.path("reason").asString()).as(bad).isEqualTo("invalid");
      }
      assertThat(ada.ask("history", "hall").path("posts")).hasSize(1);
    }
  }

  private static List<List<String>> pages(Talker talker, int limit) {
    var pages = new ArrayList<List<String>>();
    String request = "'type':'history','room':'hall','limit':" + limit;
    for (String before = ""; ; ) {
      JsonNode page = talker.request(request + before);
      assertThat(page.required("lost").booleanValue()).isFalse();
      pages.add(page.required("posts").valueStream().map(HistoryTest::text).toList());
      if (!page.required("more").booleanValue()) {
        return pages;
      }
      before = ",'before':" + page.path("posts").get(0).path("position");
    }
  }

  private static String text(JsonNode post) {
    return post.path("text").asString();
  }

  private LoneServer start() {
    Server server =
        Server.start(
            Node.builder().dataFolder(folder.resolve("data")).unsafeSingleCopy(),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT.withFramesPerSecond(100_000),
            node -> new Chat(node, Server.RESTARTS, Chat.KEEP_POSTS, this));
    server.node().awaitReady(Talker.PATIENCE);
    return new LoneServer(server, tokens);
  }
}
