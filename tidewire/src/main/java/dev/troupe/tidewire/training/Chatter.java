package dev.troupe.tidewire.training;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One device of one user. Its requests block, one at a time, and tell only whether they worked. */
final class Chatter {
  private static final long PATIENCE_SECONDS = 8;
  private static final int SIGN_IN = 0;

  private final HttpClient http;
  private final String token;
  private final Map<String, String> positions = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Boolean>> answers = new ConcurrentHashMap<>();
  private volatile @Nullable String cursor;
  private @Nullable WebSocket socket;
  private int lastId = SIGN_IN;

  Chatter(HttpClient http, String token) {
    this.http = http;
    this.token = token;
  }

  boolean isConnected() {
    return socket != null && !socket.isInputClosed();
  }

  /** Drops its connection, and signs in with what it has read. */
  boolean connect(URI server) throws InterruptedException {
    close();
    socket = await(http.newWebSocketBuilder().buildAsync(server, new Inbox()));
    var signIn = new HashMap<String, Object>(Map.of("type", "sign_in", "token", token));
    if (cursor instanceof String known) {
      signIn.putAll(Map.of("cursor", known, "positions", Map.copyOf(positions)));
    }
    return exchange(SIGN_IN, signIn);
  }

  boolean ask(String type, String room) throws InterruptedException {
    return exchange(++lastId, Map.of("type", type, "id", lastId, "room", room));
  }

  boolean post(String room, String text) throws InterruptedException {
    var post = new HashMap<String, Object>(Map.of("type", "post", "room", room, "text", text));
    post.put("id", ++lastId);
    if (positions.get(room) instanceof String after) {
      post.putAll(Map.of("key", UUID.randomUUID().toString(), "after", after));
    }
    return exchange(lastId, post);
  }

  void watch(String user) throws InterruptedException {
    var _ = send(Map.of("type", "watch", "user", user));
  }

  void close() {
    if (socket != null) {
      socket.abort();
      socket = null;
    }
  }

  private boolean exchange(int id, Map<String, ?> request) throws InterruptedException {
    var answer = new CompletableFuture<Boolean>();
    answers.put(id, answer);
    boolean hasWorked = send(request) && Boolean.TRUE.equals(await(answer));
    answers.remove(id);
    return hasWorked;
  }

  private boolean send(Map<String, ?> request) throws InterruptedException {
    return socket != null
        && await(socket.sendText(JsonMapper.shared().writeValueAsString(request), true)) != null;
  }

  private static <T> @Nullable T await(CompletableFuture<T> result) throws InterruptedException {
    try {
      return result.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException _) {
      return null;
    }
  }

  private void onMessage(JsonNode message) {
    String type = message.path("type").asString();
    if (message.has("cursor")) {
      cursor = message.path("cursor").asString();
    }
    if (type.equals("left")) {
      positions.remove(message.path("room").asString());
    } else if (message.has("room") && message.has("position")) {
      positions.put(message.path("room").asString(), message.path("position").asString());
    }
    if ((type.equals("signed_in") || message.has("id"))
        && answers.get(message.path("id").asInt(SIGN_IN))
            instanceof CompletableFuture<Boolean> it) {
      it.complete(!message.has("reason"));
    }
  }

  private final class Inbox implements WebSocket.Listener {
    private final StringBuilder parts = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean isLast) {
      parts.append(part);
      if (isLast) {
        onMessage(JsonMapper.shared().readTree(parts.toString()));
        parts.setLength(0);
      }
      from.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
      failAll();
      return null;
    }

    @Override
    public void onError(WebSocket from, Throwable failure) {
      failAll();
    }

    private void failAll() {
      answers.values().forEach(answer -> answer.complete(false));
    }
  }
}
