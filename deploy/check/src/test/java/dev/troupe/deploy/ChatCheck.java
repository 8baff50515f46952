package dev.troupe.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The archive runs the chat with only a Java runtime, by the chart's own settings and commands. */
class ChatCheck {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final List<String> joined = new ArrayList<>();
  private String token = "";
  private long lastStep = System.nanoTime();

  @Test
  void itIsFoundedScaledAndGivenANewVolumeWithNoOperatorAndKeepsEveryMembershipAndPost()
      throws Exception {
    var release = new Release(folder);
    try (var chat = new Installation(release)) {
      assertThatThrownBy(() -> chat.install("{}")).hasMessageContaining("Set 'image'");
      assertThatThrownBy(() -> chat.install("{image: troupe, replicas: 2}"))
          .hasMessageContaining("at least 3");
      chat.install("image: troupe");
      Files.writeString(
          Files.createFile(
              folder.resolve("tidewire.secret"),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
          chat.secret("tidewire.secret"));
      token = Release.outputOf(release.command(List.of("tidewire", "token", "ada"))).strip();
      check(chat, "founded");

      chat.loseVolume(0);
      check(chat, "new-volume");

      assertThat(chat.scale(4)).as("the nodes that have left").isEqualTo(2);
      check(chat, "scaled-down");

      chat.scale(5);
      check(chat, "scaled-up");

      assertThat(chat.scale(0)).as("the nodes that have left").isZero();
      chat.scale(5);
      check(chat, "restarted");
    }
  }

  /** D1323. */
  @Test
  void aPodThatDoesNotKnowItsZoneDoesNotStart() throws Exception {
    try (var chat = new Installation(new Release(folder))) {
      assertThat(chat.checkZone("image: troupe", "").waitFor()).isOne();
      assertThat(chat.checkZone("image: troupe", "zone-1").waitFor()).isZero();
    }
  }

  /** Ada must be in the rooms of all earlier steps. She then joins one more, and posts to it. */
  private void check(Installation chat, String step) throws Exception {
    chat.awaitWell();
    IO.println(
        step
            + " and well after "
            + Duration.ofNanos(System.nanoTime() - lastStep).toSeconds()
            + " s");
    var inbox = new Inbox();
    try (var http = HttpClient.newHttpClient()) {
      WebSocket socket =
          http.newWebSocketBuilder()
              .buildAsync(chat.pod(0).uri("ws", "clients", "/chat"), inbox)
              .join();
      try {
        send(socket, Map.of("type", "sign_in", "token", token));
        assertThat(inbox.next("signed_in").path("rooms").valueStream().map(JsonNode::asString))
            .containsExactlyInAnyOrderElementsOf(joined);
        send(socket, Map.of("type", "join", "id", 1, "room", step));
        inbox.next("done");
        joined.add(step);
        send(socket, Map.of("type", "post", "id", 2, "room", step, "text", "hello"));
        assertThat(inbox.next("post").path("text").asString()).isEqualTo("hello");
        for (String room : joined) {
          var history =
              HttpRequest.newBuilder(chat.pod(1).uri("http", "api", "/v1/rooms/" + room + "/posts"))
                  .header("Authorization", "Bearer " + chat.secret("tidewire.api-key"));
          assertThat(http.send(history.build(), HttpResponse.BodyHandlers.ofString()).body())
              .as(room)
              .containsOnlyOnce("hello");
        }
      } finally {
        socket.abort();
      }
    }
    lastStep = System.nanoTime();
  }

  private static void send(WebSocket socket, Map<String, ?> request) {
    socket.sendText(JsonMapper.shared().writeValueAsString(request), true).join();
  }

  private static final class Inbox implements WebSocket.Listener {
    private final BlockingQueue<JsonNode> messages = new LinkedBlockingQueue<>();
    private final StringBuilder parts = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(
        WebSocket socket, CharSequence part, boolean isLast) {
      parts.append(part);
      if (isLast) {
        messages.add(JsonMapper.shared().readTree(parts.toString()));
        parts.setLength(0);
      }
      socket.request(1);
      return null;
    }

    JsonNode next(String type) throws InterruptedException {
      var others = new ArrayList<JsonNode>();
      while (messages.poll(1, TimeUnit.MINUTES) instanceof JsonNode message) {
        if (message.path("type").asString().equals(type)) {
          return message;
        }
        others.add(message);
      }
      throw new AssertionError("No " + type + " came, but " + others);
    }
  }
}
