package dev.troupe.verify.faults.load;

import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One WebSocket of a {@link Chatter}, written from {@code docs/protocol.md}. */
final class ChatConnection implements WebSocket.Listener {
  /** Longer than a post may be overdue, so that giving up hides no loss. */
  private static final long SILENCE = 15 * RunClock.SECOND;

  private static final Duration CONNECTING = Duration.ofSeconds(2);
  private static final Set<String> ANSWERS =
      Set.of("done", "accepted", "error", "refused", "unconfirmed");

  private record Recall(String room, long askedAt, long before) {}

  private final Chatter chatter;
  private final Recorder recorder;
  private final long id;
  private final StringBuilder partial = new StringBuilder();
  private final Map<Long, String> joining = new HashMap<>();
  private final Map<Long, Recall> recalling = new HashMap<>();
  private final Map<Long, Fact.Marked> marking = new HashMap<>();

  /** When each open list of conversations was asked for. */
  private final Map<Long, Long> listing = new HashMap<>();

  private CompletableFuture<WebSocket> socket = new CompletableFuture<>();
  private @Nullable WebSocket opened;
  private long lastFrame;
  private long requests;
  private boolean signedIn;
  private boolean closed;

  ChatConnection(Chatter chatter, Recorder recorder) {
    this.chatter = chatter;
    this.recorder = recorder;
    id = recorder.newId();
    lastFrame = recorder.now();
  }

  synchronized void open(HttpClient http, URI gateway, String token) {
    socket = http.newWebSocketBuilder().connectTimeout(CONNECTING).buildAsync(gateway, this);
    send(Map.of("type", "sign_in", "token", token));
  }

  /** Joins, or posts if that is due, and returns whether the connection is still of use. */
  synchronized boolean step(boolean isLoadDue) {
    if (socket.isCompletedExceptionally() || recorder.now() - lastFrame > SILENCE) {
      close("given up");
    } else if (isLoadDue && chatter.feelsLikeAChange()) {
      close("a change of node");
    } else if (signedIn && !closed) {
      String room = chatter.rooms.get(Pulse.draw(chatter.rooms.size()));
      if (chatter.joined.contains(room)) {
        if (isLoadDue) {
          post(room);
          if (Pulse.draw(50) == 0) {
            recall(room, 0, Map.of());
          }
          if (Pulse.draw(20) == 0) {
            listing.put(++requests, recorder.now());
            send(Map.of("type", "conversations", "id", requests));
          }
        }
      } else if (!joining.containsValue(room)) {
        joining.put(++requests, room);
        send(Map.of("type", "join", "id", requests, "room", room));
      }
    }
    if (closed && opened != null) {
      opened.abort();
    }
    return !closed;
  }

  @Override
  public synchronized void onOpen(WebSocket webSocket) {
    opened = webSocket;
    webSocket.request(Long.MAX_VALUE);
  }

  @Override
  public synchronized @Nullable CompletionStage<?> onText(
      WebSocket webSocket, CharSequence text, boolean last) {
    partial.append(text);
    if (last && !closed) {
      lastFrame = recorder.now();
      hear(JsonMapper.shared().readTree(partial.toString()));
      partial.setLength(0);
    }
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket webSocket, int code, String reason) {
    close(code + " " + reason);
    return null;
  }

  @Override
  public void onError(WebSocket webSocket, Throwable error) {
    close(error.toString());
  }

  /** A post's id is its text, and the id of its request. */
  private void post(String room) {
    long post = recorder.newId();
    recorder.record(new Fact.Posting(id, post, room));
    send(Map.of("type", "post", "id", post, "room", room, "text", Long.toString(post)));
  }

  private void recall(String room, long before, Map<String, Object> more) {
    recalling.put(++requests, new Recall(room, recorder.now(), before));
    var request = new HashMap<>(more);
    request.putAll(Map.of("type", "history", "id", requests, "room", room));
    send(request);
  }

  /** It mostly goes further back, and so to posts that the room's present owner never had. */
  private void onPage(JsonNode page) {
    Recall asked = Objects.requireNonNull(recalling.remove(page.path("id").asLong()));
    if (page.path("posts").get(0) instanceof JsonNode oldest) {
      long first = oldest.path("number").asLong();
      String posts =
          page.path("posts")
              .valueStream()
              .map(it -> it.path("text").asString())
              .collect(Collectors.joining(","));
      recorder.record(new Fact.Recalled(id, asked.room, asked.askedAt, asked.before, first, posts));
      if (Pulse.draw(4) > 0) {
        recall(asked.room, first, Map.of("before", oldest.path("position").asString()));
      }
    }
  }

  private void mark(String room, JsonNode post) {
    long number = post.path("number").asLong();
    recorder.record(new Fact.Marking(chatter.name, room, number, post.path("time").asLong()));
    marking.put(++requests, new Fact.Marked(chatter.name, room, number));
    send(
        Map.of(
            "type",
            "read",
            "id",
            requests,
            "room",
            room,
            "position",
            post.path("position").asString()));
  }

  private void onConversations(JsonNode page) {
    long askedAt = Objects.requireNonNull(listing.remove(page.path("id").asLong()));
    for (JsonNode each : page.path("conversations")) {
      String read = each.path("read").asString("-0");
      JsonNode last = each.path("last");
      recorder.record(
          new Fact.Conversed(
              chatter.name,
              each.path("room").asString(),
              askedAt,
              Long.parseLong(read.substring(read.indexOf('-') + 1)),
              each.path("unread").asLong(),
              last.path("number").asLong(0),
              Long.parseLong(last.path("text").asString("0")),
              last.path("time").asLong(0)));
    }
  }

  private void hear(JsonNode frame) {
    String type = frame.path("type").asString();
    String room = frame.path("room").asString("*");
    long number = frame.path("number").asLong(0);
    switch (type) {
      case "signed_in" -> {
        signedIn = true;
        String node = frame.path("node").asString();
        recorder.record(new Fact.SignedIn(id, chatter.seat, node, String.join(",", chatter.rooms)));
      }
      case "live" -> recorder.record(new Fact.Live(id, room));
      case "gap", "left", "interrupted" ->
          recorder.record(
              new Fact.NotLive(id, room, type + " " + frame.path("reason").asString("")));
      case "history" -> onPage(frame);
      case "conversations" -> onConversations(frame);
      case "post" -> {
        long post = Long.parseLong(frame.path("text").asString());
        recorder.record(new Fact.Delivered(id, room, number, post));
        if (Pulse.draw(100) == 0) {
          mark(room, frame);
        }
      }
      default -> {
        if (ANSWERS.contains(type)) {
          boolean asStranger = frame.path("reason").asString("").equals("not_in_room");
          answered(frame.path("id").asLong(0), asStranger ? "not_in_room" : type, number);
        }
      }
    }
  }

  private void answered(long request, String answer, long number) {
    if (recalling.remove(request) != null || listing.remove(request) != null) {
      return;
    }
    if (marking.remove(request) instanceof Fact.Marked marked) {
      if (answer.equals("done")) {
        recorder.record(marked);
      }
      return;
    }
    String room = joining.remove(request);
    if (room == null) {
      recorder.record(new Fact.Answered(id, request, answer, number));
    } else if (answer.equals("done")) {
      chatter.joined.add(room);
    }
  }

  private void send(Map<String, Object> request) {
    String text = JsonMapper.shared().writeValueAsString(request);
    socket = socket.thenComposeAsync(open -> open.sendText(text, true));
  }

  private synchronized void close(String why) {
    if (!closed && signedIn) {
      recorder.record(new Fact.NotLive(id, "*", "closed: " + why));
    }
    closed = true;
  }
}
