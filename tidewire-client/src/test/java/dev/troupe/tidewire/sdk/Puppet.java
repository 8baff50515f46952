package dev.troupe.tidewire.sdk;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The Java client with its sockets, clock and sources in the hands of the JavaScript client's
 * tests. For each line of JSON that it reads, it writes one with all that the client has done
 * since.
 */
final class Puppet implements Platform, Listener {
  private static final Gson GSON = new GsonBuilder().serializeNulls().create();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Map<Long, Runnable> timers = new HashMap<>();
  private final Map<Long, Events> sockets = new HashMap<>();
  private final Map<Long, CompletableFuture<String>> sources = new HashMap<>();
  private @Nullable Tidewire client;
  private JsonArray effects = new JsonArray();
  private long lastId;
  private long now;
  private double random;

  /** The arguments are the pipe to read, and the one to write. */
  public static void main(String[] pipes) throws IOException {
    var puppets = new HashMap<Long, Puppet>();
    try (var in = Files.newBufferedReader(Path.of(pipes[0]));
        var out = Files.newBufferedWriter(Path.of(pipes[1]))) {
      for (String line; (line = in.readLine()) != null; out.flush()) {
        var order = new Message(JsonParser.parseString(line).getAsJsonObject());
        out.write(
            puppets.computeIfAbsent(order.number("client"), _ -> new Puppet()).obey(order) + "\n");
      }
    }
  }

  private JsonArray obey(Message order) {
    effects = new JsonArray();
    now = order.number("now");
    random = order.json().get("random").getAsDouble();
    long id = order.number("id");
    try {
      switch (order.type()) {
        case "new" -> client = optionsIn(order).connect(this, this);
        case "run" -> runTasks();
        case "fire" -> Objects.requireNonNull(timers.remove(id)).run();
        case "resolve" -> Objects.requireNonNull(sources.remove(id)).complete(order.text("value"));
        case "reject" ->
            Objects.requireNonNull(sources.remove(id)).completeExceptionally(new IOException());
        case "opened" -> socket(id).onOpen();
        case "text" -> socket(id).onText(order.text("text"));
        case "ended" ->
            socket(id).onEnd(new Ending(order.reason(), (int) order.number("code"), null));
        default -> call(Objects.requireNonNull(client), order);
      }
    } catch (IllegalArgumentException refusal) {
      effect(Message.typed("throw").put("message", refusal.getMessage()));
    }
    if (!tasks.isEmpty()) {
      effect(Message.typed("busy"));
    }
    return effects;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private Options optionsIn(Message order) {
    Options options =
        Tidewire.options()
            .urls(order.texts("urls").toArray(String[]::new))
            .resume(order.optional("resume"));
    if (order.json().has("patienceMs")) {
      options.patience(Duration.ofMillis(order.number("patienceMs")));
    }
    return order.json().has("token")
        ? options.token(order.text("token"))
        : options.token(this::askForAToken);
  }

  private CompletableFuture<String> askForAToken() {
    var token = new CompletableFuture<String>();
    sources.put(++lastId, token);
    effect(Message.typed("token").put("id", lastId));
    return token;
  }

  private void call(Tidewire chat, Message order) {
    String name = order.text("name");
    switch (order.type()) {
      case "watch" -> chat.watch(name);
      case "unwatch" -> chat.unwatch(name);
      case "listen" -> chat.listen(name);
      case "unlisten" -> chat.unlisten(name);
      case "watchReads" -> chat.watchReads();
      case "close" -> chat.close();
      case "snapshot" -> effect(Message.typed("return").put("value", chat.snapshot()));
      default ->
          request(chat, order)
              .whenComplete((value, failure) -> settle(order.number("id"), value, failure));
    }
  }

  private static CompletableFuture<?> request(Tidewire chat, Message order) {
    String room = order.room();
    int limit = order.json().has("limit") ? (int) order.number("limit") : 50;
    return switch (order.type()) {
      case "join" -> chat.join(room);
      case "leave" -> chat.leave(room);
      case "post" ->
          chat.post(
              room,
              new Draft(order.optional("text"), order.json().get("data"), order.optional("key")));
      case "edit" ->
          chat.edit(room, order.number("number"), order.optional("text"), order.json().get("data"));
      case "delete" -> chat.delete(room, order.number("number"));
      case "history" -> chat.history(room, order.optional("before"), limit);
      case "members" -> chat.members(room, order.optional("after"), limit);
      case "conversations" -> chat.conversations(order.optional("after"), limit);
      case "read" -> chat.read(room, order.text("position"));
      case "reads" -> chat.reads(room);
      case "signal" -> chat.signal(room, order.json().get("data"));
      default -> throw new AssertionError(order);
    };
  }

  private void settle(long id, @Nullable Object value, @Nullable Throwable failure) {
    var outcome = Message.typed("settle").put("id", id).put("value", jsonOf(value));
    if (failure != null) {
      var refusal = (RequestException) Objects.requireNonNull(failure.getCause());
      outcome.put("reason", refusal.reason()).put("mayTakeEffect", refusal.mayTakeEffect());
    }
    effect(outcome);
  }

  private Events socket(long id) {
    return Objects.requireNonNull(sockets.get(id));
  }

  private void effect(Message effect) {
    effects.add(effect.json());
  }

  private void emit(String type, Message event) {
    effect(Message.typed("emit").put("event", event.put("type", type).json()));
  }

  private static Message fieldsOf(Object value) {
    return new Message(jsonOf(value).getAsJsonObject());
  }

  private static JsonElement jsonOf(@Nullable Object value) {
    JsonElement json = GSON.toJsonTree(value);
    dropNullFields(json);
    return json;
  }

  /** As the server leaves them out. A null inside {@code data} is the application's. */
  private static void dropNullFields(JsonElement json) {
    if (json instanceof JsonArray items) {
      items.forEach(Puppet::dropNullFields);
    } else if (json instanceof JsonObject fields) {
      fields.entrySet().removeIf(field -> field.getValue().isJsonNull());
      fields.keySet().stream()
          .filter(name -> !name.equals("data"))
          .map(fields::get)
          .forEach(Puppet::dropNullFields);
    }
  }

  private static Message fieldsOf(Ending ending) {
    Message fields = Message.failure("", ending.reason());
    return ending.code() == 0 ? fields : fields.put("code", ending.code());
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Runnable after(long millis, Runnable task) {
    long id = ++lastId;
    timers.put(id, task);
    effect(Message.typed("timer").put("id", id).put("millis", millis));
    return () -> effect(Message.typed("cancel").put("id", id));
  }

  @Override
  public long steadyMillis() {
    return now;
  }

  @Override
  public double random() {
    return random;
  }

  @Override
  public Socket open(String url, Events events) {
    long id = ++lastId;
    sockets.put(id, events);
    effect(Message.typed("open").put("id", id).put("url", url));
    return new Socket() {
      @Override
      public void send(String text) {
        effect(Message.typed("send").put("id", id).put("text", text));
      }

      @Override
      public void close() {
        effect(Message.typed("shut").put("id", id));
      }
    };
  }

  @Override
  public void release() {}

  @Override
  public void onPost(Post post) {
    emit("post", fieldsOf(post));
  }

  @Override
  public void onEdited(
      Place place, long post, String author, String text, @Nullable JsonElement data) {
    emit(
        "edited",
        fieldsOf(place)
            .put("post", post)
            .put("author", author)
            .put("text", text)
            .put("data", data));
  }

  @Override
  public void onDeleted(Place place, List<Long> posts) {
    emit("deleted", fieldsOf(place).put("posts", GSON.toJsonTree(posts)));
  }

  @Override
  public void onErased(Place place) {
    emit("erased", fieldsOf(place));
  }

  @Override
  public void onSignal(String room, String author, JsonElement data) {
    emit("signal", Message.typed("").put("room", room).put("author", author).put("data", data));
  }

  @Override
  public void onGap(String room, String reason, boolean lost) {
    emit("gap", Message.failure("", reason).put("room", room).put("lost", lost));
  }

  @Override
  public void onLeft(String room, @Nullable String rejoined) {
    emit("left", Message.typed("").put("room", room).put("rejoined", rejoined));
  }

  @Override
  public void onStaysForgotten() {
    emit("stays_forgotten", Message.typed(""));
  }

  @Override
  public void onRead(String room, Mark mark) {
    emit("read", fieldsOf(mark).put("room", room));
  }

  @Override
  public void onReconnecting(Ending ending) {
    emit("reconnecting", fieldsOf(ending));
  }

  @Override
  public void onClosed(Ending ending) {
    emit("closed", fieldsOf(ending));
  }
}
