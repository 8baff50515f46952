package dev.troupe.tidewire.demo;

import dev.troupe.tidewire.gateway.Tokens;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One connection of a simulated user, who speaks the protocol like any other client. */
final class Bot implements WebSocket.Listener, AutoCloseable {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Pending(long id, CompletableFuture<Boolean> accepted) {}

  private final BiConsumer<String, String> onPost;
  private final Set<String> live = ConcurrentHashMap.newKeySet();
  private final StringBuilder partial = new StringBuilder();
  private volatile @Nullable WebSocket socket;
  private volatile boolean signedIn;
  private volatile boolean over;
  private volatile Pending pending = new Pending(0, new CompletableFuture<>());
  private long requests;

  /**
   * @param onPost takes the room and the author
   */
  Bot(BiConsumer<String, String> onPost) {
    this.onPost = onPost;
  }

  void connect(HttpClient http, NodeReport node, Tokens tokens, String name)
      throws InterruptedException {
    await(http.newWebSocketBuilder().connectTimeout(PATIENCE).buildAsync(node.gateway(), this));
    send(Map.of("type", "sign_in", "token", tokens.sign(name, Duration.ofDays(1))));
  }

  /** Joins those rooms that are not live. Joining again does no harm. */
  synchronized void join(List<String> rooms) throws InterruptedException {
    for (String room : rooms) {
      if (signedIn && !live.contains(room)) {
        send(Map.of("type", "join", "id", ++requests, "room", room));
      }
    }
  }

  synchronized void type(String room) throws InterruptedException {
    if (!over && live.contains(room)) {
      send(
          Map.of("type", "signal", "id", ++requests, "room", room, "data", Map.of("typing", true)));
    }
  }

  /** Returns whether the room has accepted it. */
  synchronized boolean post(String room, String text) throws InterruptedException {
    if (over || !live.contains(room)) {
      return false;
    }
    var answer = new CompletableFuture<Boolean>();
    pending = new Pending(++requests, answer);
    send(Map.of("type", "post", "id", requests, "room", room, "text", text));
    await(answer);
    return answer.getNow(false);
  }

  boolean isOver() {
    return over;
  }

  @Override
  public void close() {
    over = true;
    pending.accepted().complete(false);
    WebSocket open = socket;
    if (open != null) {
      open.abort();
    }
  }

  @Override
  public void onOpen(WebSocket opened) {
    socket = opened;
    opened.request(Long.MAX_VALUE);
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    partial.append(text);
    if (last) {
      heard(JSON.readTree(partial.toString()));
      partial.setLength(0);
    }
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
    close();
    return null;
  }

  @Override
  public void onError(WebSocket from, Throwable failure) {
    close();
  }

  private void heard(JsonNode message) {
    String room = message.path("room").asString();
    String type = message.path("type").asString();
    Pending post = pending;
    if (message.path("id").asLong(-1) == post.id()) {
      post.accepted().complete(type.equals("accepted"));
    }
    switch (type) {
      case "signed_in" -> signedIn = true;
      case "live" -> live.add(room);
      case "gap" -> live.remove(room);
      case "interrupted" -> live.clear();
      case "post" -> onPost.accept(room, message.path("author").asString());
      default -> {}
    }
  }

  private synchronized void send(Map<String, ?> message) throws InterruptedException {
    WebSocket open = socket;
    if (open != null) {
      await(open.sendText(JSON.writeValueAsString(message), true));
    }
  }

  private void await(CompletableFuture<?> step) throws InterruptedException {
    try {
      step.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      close();
    }
  }
}
