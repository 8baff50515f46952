package dev.troupe.verify.faults.load;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A connection to any node of the chat, for one thread that waits for its answers. */
final class Dialler {
  private static final Duration CONNECTING = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(6);
  private static final String CLOSED = "";

  private final HttpClient http;
  private final List<URI> gateways;
  private final Supplier<Map<String, Object>> signIn;
  private final Consumer<JsonNode> onMessage;
  private BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
  private @Nullable WebSocket socket;
  private long requests;

  /** {@code onMessage} gets all that arrives, on the calling thread. */
  Dialler(
      HttpClient http,
      List<URI> gateways,
      Supplier<Map<String, Object>> signIn,
      Consumer<JsonNode> onMessage) {
    this.http = http;
    this.gateways = gateways;
    this.signIn = signIn;
    this.onMessage = onMessage;
  }

  /** Null if no answer has come. The next call then tries another node. */
  @Nullable JsonNode ask(Map<String, Object> fields) throws InterruptedException {
    long id = ++requests;
    var request = new HashMap<>(fields);
    request.put("id", id);
    return isSignedIn() && send(request) ? await(it -> it.path("id").asLong(0) == id) : null;
  }

  boolean hearUntil(BooleanSupplier isEnough) throws InterruptedException {
    return isEnough.getAsBoolean() || (isSignedIn() && await(_ -> isEnough.getAsBoolean()) != null);
  }

  void hangUp() {
    if (socket != null) {
      socket.abort();
      socket = null;
    }
  }

  private boolean isSignedIn() throws InterruptedException {
    if (socket != null) {
      return true;
    }
    inbox = new LinkedBlockingQueue<>();
    URI gateway = gateways.get(Pulse.draw(gateways.size()));
    try {
      socket =
          http.newWebSocketBuilder()
              .connectTimeout(CONNECTING)
              .buildAsync(gateway, new Texts(inbox, new StringBuilder()))
              .get();
    } catch (ExecutionException _) {
      return false;
    }
    return send(signIn.get())
        && await(it -> it.path("type").asString().equals("signed_in")) != null;
  }

  private boolean send(Map<String, Object> message) {
    if (socket != null) {
      var _ = socket.sendText(JsonMapper.shared().writeValueAsString(message), true);
    }
    return socket != null;
  }

  private @Nullable JsonNode await(Predicate<JsonNode> isIt) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (inbox.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS) instanceof String text
        && !text.equals(CLOSED)) {
      JsonNode message = JsonMapper.shared().readTree(text);
      onMessage.accept(message);
      if (isIt.test(message)) {
        return message;
      }
    }
    hangUp();
    return null;
  }

  private record Texts(BlockingQueue<String> inbox, StringBuilder partial)
      implements WebSocket.Listener {
    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
      partial.append(text);
      if (last) {
        inbox.add(partial.toString());
        partial.setLength(0);
      }
      from.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
      inbox.add(CLOSED);
      return null;
    }

    @Override
    public void onError(WebSocket from, Throwable failure) {
      inbox.add(CLOSED);
    }
  }
}
