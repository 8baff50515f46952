package dev.troupe.tidewire.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The JDK's WebSocket client, with a record of all that it has heard. */
final class Talker implements WebSocket.Listener, AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final Duration TOKEN_LIFE = Duration.ofHours(1);
  static final int NO_FAREWELL = 1006;

  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final JsonMapper JSON = JsonMapper.shared();

  private final List<JsonNode> heard = Collections.synchronizedList(new ArrayList<>());
  private final CompletableFuture<Integer> closed = new CompletableFuture<>();
  private final StringBuilder partial = new StringBuilder();
  private final AtomicLong requests = new AtomicLong();
  private volatile Consumer<JsonNode> listener = _ -> {};
  private volatile boolean reading = true;
  private volatile @Nullable WebSocket socket;

  static Talker connect(URI uri) {
    var talker = new Talker();
    talker.socket =
        HTTP.newWebSocketBuilder().connectTimeout(PATIENCE).buildAsync(uri, talker).join();
    return talker;
  }

  static Talker signIn(URI uri, Tokens tokens, String user, String... rooms) {
    if (rooms.length > 0) {
      awaitReady(uri);
    }
    Talker talker = connect(uri).offer(tokens.sign(user, TOKEN_LIFE));
    talker.first("signed_in");
    for (String room : rooms) {
      assertThat(type(talker.ask("join", room))).isEqualTo("done");
    }
    return talker;
  }

  /** As the proxy in front of a node does, before it sends clients there. */
  static void awaitReady(URI uri) {
    var ready = HttpRequest.newBuilder(URI.create("http://" + uri.getAuthority() + "/ready"));
    await()
        .atMost(PATIENCE)
        .pollDelay(Duration.ZERO)
        .until(() -> HTTP.send(ready.build(), BodyHandlers.discarding()).statusCode() == 200);
  }

  /** Signs in as a client that has been here before. */
  static Talker resume(URI uri, Tokens tokens, String user, Map<String, String> positions) {
    Talker talker = connect(uri);
    String token = tokens.sign(user, TOKEN_LIFE);
    var unsent = new ArrayList<>(positions.entrySet());
    do {
      var some = unsent.subList(0, Math.min(100, unsent.size()));
      var part = some.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      some.clear();
      talker.send(
          Map.of("type", "sign_in", "token", token, "positions", part, "more", !unsent.isEmpty()));
    } while (!unsent.isEmpty());
    talker.first("signed_in");
    return talker;
  }

  /** Signs in as a client that keeps its last position in the rooms that it has left. */
  Talker remember(String token, Map<String, String> positions, Map<String, String> left) {
    send(Map.of("type", "sign_in", "token", token, "left", left, "more", true));
    send(Map.of("type", "sign_in", "token", token, "positions", positions));
    first("signed_in");
    return this;
  }

  static String type(JsonNode message) {
    return message.path("type").asString();
  }

  Talker offer(String token) {
    send(Map.of("type", "sign_in", "token", token));
    return this;
  }

  WebSocket socket() {
    return Objects.requireNonNull(socket);
  }

  void send(Map<String, ?> message) {
    send(JSON.writeValueAsString(message));
  }

  void send(String text) {
    socket().sendText(text, true).orTimeout(PATIENCE.toSeconds(), SECONDS).join();
  }

  /** For a connection that may have been closed. */
  void trySend(Map<String, ?> message) {
    var _ = socket().sendText(JSON.writeValueAsString(message), true).handle((_, _) -> true).join();
  }

  void onEach(String type, Consumer<JsonNode> then) {
    listener =
        message -> {
          if (type(message).equals(type)) {
            then.accept(message);
          }
        };
  }

  JsonNode ask(String type, String room) {
    long id = requests.incrementAndGet();
    send(Map.of("type", type, "id", id, "room", room));
    return answerTo(id);
  }

  /** Sends a request that has these fields, in JSON with single quotes, and returns the answer. */
  JsonNode request(String fields) {
    long id = requests.incrementAndGet();
    send(("{'id':" + id + "," + fields + "}").replace('\'', '"'));
    return answerTo(id);
  }

  /** Returns the request's id, without waiting. */
  long post(String room, String text) {
    long id = requests.incrementAndGet();
    send(Map.of("type", "post", "id", id, "room", room, "text", text));
    return id;
  }

  /** Posts with a key, and returns the answer. */
  JsonNode post(String room, String text, String key) {
    long id = requests.incrementAndGet();
    send(Map.of("type", "post", "id", id, "room", room, "text", text, "key", key));
    return answerTo(id);
  }

  /** Posts, and waits until that is accepted. */
  long say(String room, String text) {
    JsonNode answer = answerTo(post(room, text));
    assertThat(type(answer)).as("%s", answer).isEqualTo("accepted");
    return answer.path("number").asLong();
  }

  JsonNode answerTo(long id) {
    return first(message -> message.path("id").asLong(-1) == id);
  }

  JsonNode first(String type) {
    return first(message -> type(message).equals(type));
  }

  JsonNode hear(String text) {
    return first(message -> message.path("text").asString().equals(text));
  }

  JsonNode first(Predicate<JsonNode> wanted) {
    return await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(2))
        .until(() -> heard().stream().filter(wanted).findFirst(), found -> found.isPresent())
        .orElseThrow();
  }

  List<JsonNode> heard() {
    return List.copyOf(heard);
  }

  List<JsonNode> heard(String type) {
    return heard().stream().filter(message -> type(message).equals(type)).toList();
  }

  List<Long> numbersHeard() {
    return heard("post").stream().map(post -> post.path("number").asLong()).toList();
  }

  /** The last position that it has been given in each room. */
  Map<String, String> positions() {
    var positions = new HashMap<String, String>();
    heard().stream()
        .filter(message -> message.has("room") && message.has("position"))
        .forEach(
            message ->
                positions.put(
                    message.path("room").asString(), message.path("position").asString()));
    return positions;
  }

  int closeCode() {
    return closed.copy().orTimeout(PATIENCE.toSeconds(), SECONDS).join();
  }

  boolean isOpen() {
    return !closed.isDone();
  }

  void stopReading() {
    reading = false;
  }

  void readOn() {
    reading = true;
    socket().request(1);
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    partial.append(text);
    if (last) {
      heard.add(JSON.readTree(partial.toString()));
      partial.setLength(0);
      listener.accept(heard.getLast());
    }
    if (reading) {
      from.request(1);
    }
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
    closed.complete(code);
    return null;
  }

  @Override
  public void onError(WebSocket from, Throwable failure) {
    closed.complete(NO_FAREWELL);
  }

  @Override
  public void close() {
    socket().abort();
  }
}
