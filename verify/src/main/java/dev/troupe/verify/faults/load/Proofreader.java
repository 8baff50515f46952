package dev.troupe.verify.faults.load;

import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The load for edits and deletions: the only writer of a room, which reads it back through other
 * nodes. Its reader is often away, so it catches up on posts that have changed since.
 */
public final class Proofreader {
  private static final int ROOMS = 4;
  private static final int MOST_POSTS = 8;
  private static final Duration BETWEEN_STEPS = Duration.ofMillis(250);
  private static final Set<String> PASSING = Set.of("unavailable", "overloaded", "not_in_room");

  private final String name;
  private final Recorder recorder;
  private final Dialler writer;
  private final Dialler reader;

  /** The texts that stand, and what the reader makes of its notices. */
  private final TreeMap<Long, String> written = new TreeMap<>();

  private final TreeMap<Long, String> read = new TreeMap<>();

  /** Where the reader is. Each step takes one place in the room. */
  private @Nullable String position;

  private int stepsRead;
  private int step;

  private Proofreader(String name, String token, List<URI> gateways, Recorder recorder) {
    this.name = name;
    this.recorder = recorder;
    HttpClient http = HttpClient.newBuilder().executor(Runnable::run).build();
    writer = new Dialler(http, gateways, () -> Map.of("type", "sign_in", "token", token), _ -> {});
    reader =
        new Dialler(
            http,
            gateways,
            () ->
                Map.of(
                    "type",
                    "sign_in",
                    "token",
                    token,
                    "positions",
                    position == null ? Map.of() : Map.of(name, position)),
            this::onNotice);
  }

  /** Starts them all, for as long as the JVM lives. */
  public static void startAll(List<URI> gateways, Tokens tokens, Recorder recorder, Load load) {
    for (int room = 0; room < ROOMS && !load.basic(); room++) {
      String name = "proofs" + room;
      var each = new Proofreader(name, tokens.sign(name, Duration.ofDays(365)), gateways, recorder);
      Thread.ofPlatform().daemon().name(name).start(() -> each.run(load.slowdown()));
    }
  }

  private void run(int slowdown) {
    try {
      var _ = confirmed(Map.of("type", "join", "room", name));
      while (true) {
        write();
        switch (Pulse.draw(8)) {
          case 0 -> readHistory();
          case 1 -> readConversation();
          case 2 -> readNotices();
          case 3 -> reader.hangUp();
          default -> {}
        }
        Thread.sleep(BETWEEN_STEPS.multipliedBy(slowdown));
      }
    } catch (InterruptedException | RuntimeException failure) {
      recorder.record(new Fact.Surprise(name + ": " + failure));
    }
  }

  /** One post always stands, so that the conversation has a last. */
  private void write() throws InterruptedException {
    String text = "t" + ++step;
    int choice =
        written.size() < 2 ? 0 : written.size() < MOST_POSTS ? Pulse.draw(3) : 1 + Pulse.draw(2);
    String action = List.of("post", "edit", "delete").get(choice);
    var request = new HashMap<String, Object>(Map.of("type", action, "room", name));
    long number = Long.MAX_VALUE;
    if (choice > 0) {
      number = List.copyOf(written.keySet()).get(Pulse.draw(written.size()));
      request.put("number", number);
    }
    if (choice < 2) {
      request.putAll(Map.of("text", text, "key", text));
      written.put(number, text);
    } else {
      written.remove(number);
    }
    recorder.record(new Fact.Correcting(name, step, action, String.join(",", written.values())));
    JsonNode answer = confirmed(request);
    recorder.record(new Fact.Corrected(name, step, answer.path("reason").asString(typeOf(answer))));
    if (written.remove(Long.MAX_VALUE) != null) {
      written.put(answer.path("number").asLong(), text);
    }
  }

  private JsonNode confirmed(Map<String, Object> request) throws InterruptedException {
    while (true) {
      if (writer.ask(request) instanceof JsonNode answer
          && !typeOf(answer).equals("unconfirmed")
          && !PASSING.contains(answer.path("reason").asString(""))) {
        return answer;
      }
      writer.hangUp();
      Thread.sleep(BETWEEN_STEPS);
    }
  }

  private void readHistory() throws InterruptedException {
    long askedAt = recorder.now();
    var texts = new TreeMap<Long, String>();
    var request =
        new HashMap<String, Object>(Map.of("type", "history", "room", name, "limit", 200));
    for (boolean more = true; more; ) {
      JsonNode page = reader.ask(request);
      if (page == null || !typeOf(page).equals("history")) {
        return;
      }
      page.path("posts")
          .forEach(it -> texts.put(it.path("number").asLong(), it.path("text").asString()));
      more = page.path("more").asBoolean();
      request.put("before", page.at("/posts/0/position").asString(""));
    }
    recorder.record(new Fact.Proofread(name, "history", askedAt, String.join(",", texts.values())));
  }

  private void readConversation() throws InterruptedException {
    long askedAt = recorder.now();
    if (reader.ask(Map.of("type", "conversations")) instanceof JsonNode page
        && page.path("conversations").get(0) instanceof JsonNode room) {
      String shown = room.path("unread").asLong() + " " + room.at("/last/text").asString("");
      recorder.record(new Fact.Proofread(name, "conversation", askedAt, shown));
    }
  }

  /** The writer waits meanwhile, so a reader that has had every place must be exactly right. */
  private void readNotices() throws InterruptedException {
    long askedAt = recorder.now();
    if (reader.hearUntil(() -> stepsRead >= step)) {
      String texts = String.join(",", read.values()) + (stepsRead > step ? " and a repeat" : "");
      recorder.record(new Fact.Proofread(name, "notices", askedAt, texts));
    }
  }

  private void onNotice(JsonNode notice) {
    String text = notice.path("text").asString("");
    switch (typeOf(notice)) {
      case "post" -> read.put(notice.path("number").asLong(), text);
      case "edited" -> read.replace(notice.path("post").asLong(), text);
      case "deleted" -> notice.path("posts").forEach(it -> read.remove(it.asLong()));
      case "gap" -> {
        if (notice.path("lost").asBoolean()) {
          recorder.record(new Fact.Proofread(name, "notices", recorder.now(), "a lost gap"));
        }
        return;
      }
      default -> {
        return;
      }
    }
    stepsRead++;
    position = notice.path("position").asString();
  }

  private static String typeOf(JsonNode message) {
    return message.path("type").asString();
  }
}
