package dev.troupe.tidewire.demo;

import dev.troupe.tidewire.demo.Script.Line;
import dev.troupe.tidewire.gateway.Tokens;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** The simulated users: speakers who act out the script, and listeners who come and go. */
final class Cast implements AutoCloseable {
  private static final List<String> LISTENERS =
      List.of("amara", "bjorn", "chen", "dalia", "emeka", "farid", "greta", "hana");
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
  private static final int MILLIS_PER_CHARACTER = 35;

  private final Script script;
  private final Fleet fleet;
  private final Tokens tokens;
  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<String> speakers;
  private final Map<String, Bot> bots = new ConcurrentHashMap<>();

  /** For each room, the visitor who has spoken since a speaker last did. */
  private final Map<String, String> unanswered = new ConcurrentHashMap<>();

  private final AtomicInteger replies = new AtomicInteger();

  Cast(Script script, Fleet fleet, Tokens tokens) {
    this.script = script;
    this.fleet = fleet;
    this.tokens = tokens;
    speakers =
        script.conversations().values().stream()
            .flatMap(List::stream)
            .map(Line::speaker)
            .collect(Collectors.toUnmodifiableSet());
    speakers.forEach(
        name -> repeat(() -> visit(name, script.rooms(), ChronoUnit.YEARS.getDuration())));
    LISTENERS.forEach(name -> repeat(() -> comeAndGo(name)));
    script.conversations().forEach((room, lines) -> repeat(() -> play(room, lines)));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    http.shutdownNow();
  }

  private interface Scene {
    void play() throws InterruptedException;
  }

  private void repeat(Scene scene) {
    Callable<Void> forever =
        () -> {
          while (true) {
            scene.play();
            Thread.sleep(BETWEEN_LOOKS);
          }
        };
    var unused = threads.submit(forever);
  }

  private void comeAndGo(String name) throws InterruptedException {
    List<String> rooms = script.rooms();
    String favourite = rooms.get(LISTENERS.indexOf(name) % rooms.size());
    visit(name, List.of(rooms.getFirst(), favourite), seconds(5, 45));
    Thread.sleep(seconds(8, 30));
  }

  /** Stays for so long, or until the connection ends. */
  private void visit(String name, List<String> rooms, Duration stay) throws InterruptedException {
    Thread.sleep(seconds(0, 2)); // So that each sees where those before it went.
    NodeReport node = fleet.nodeForClient().orElse(null);
    if (node == null) {
      return;
    }
    Instant end = Instant.now().plus(stay);
    try (var bot = new Bot(this::overhear)) {
      bots.put(name, bot);
      bot.connect(http, node, tokens, name);
      while (!bot.isOver() && Instant.now().isBefore(end)) {
        Thread.sleep(BETWEEN_LOOKS);
        bot.join(rooms);
      }
    }
  }

  private void play(String room, List<Line> lines) throws InterruptedException {
    boolean busy = room.equals(script.rooms().getFirst());
    for (Line line : lines) {
      Thread.sleep(busy ? seconds(0, 2) : seconds(2, 12));
      String visitor = unanswered.remove(room);
      if (visitor != null) {
        Line reply = script.replies().get(replies.getAndIncrement() % script.replies().size());
        say(room, new Line(reply.speaker(), reply.text().replace("@", visitor)));
      }
      say(room, line);
    }
  }

  private void say(String room, Line line) throws InterruptedException {
    if (bots.get(line.speaker()) instanceof Bot typist) {
      typist.type(room);
    }
    Thread.sleep((long) line.text().length() * MILLIS_PER_CHARACTER);
    while (!(bots.get(line.speaker()) instanceof Bot bot && bot.post(room, line.text()))) {
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  private void overhear(String room, String author) {
    if (!speakers.contains(author)) {
      unanswered.put(room, author);
    }
  }

  private static Duration seconds(int least, int most) {
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(least * 1000L, most * 1000L));
  }
}
