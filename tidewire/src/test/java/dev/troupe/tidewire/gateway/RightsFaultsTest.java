package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The server API adds users to rooms and removes them, while links between the nodes stall at
 * random. Their clients read, stall or are away, and the backend abandons requests. {@code
 * -Drights.seed} draws other faults.
 */
class RightsFaultsTest {
  private static final long SEED = Long.getLong("rights.seed", 1);
  private static final String KEY = "k".repeat(32);
  private static final int NODES = 3;
  private static final int USERS = 6;
  private static final int STALLS = 5;

  /** What a client does while its user is removed. */
  private enum Conduct {
    READS,
    STALLS,
    GOES_AWAY,
    MISSES_THE_WHOLE_STAY
  }

  private final StallingServers servers;
  private final List<ServerApi> apis = new ArrayList<>();
  private volatile boolean isOver;

  RightsFaultsTest(@TempDir Path folder) throws IOException {
    servers = new StallingServers(folder, NODES, Hooks.none());
    Path key = Files.writeString(folder.resolve("key"), KEY);
    for (int node = 0; node < NODES; node++) {
      apis.add(
          new ServerApi(servers.server(node).chat(), key, new InetSocketAddress("127.0.0.1", 0)));
    }
  }

  @AfterEach
  void stop() throws IOException {
    apis.forEach(ServerApi::close);
    servers.close();
  }

  @Test
  void aRemovedUserIsOutAndStaysOutAndLosesNoPostInSilence() throws Exception {
    var random = new Random(SEED);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> users =
          IntStream.range(0, USERS)
              .mapToObj(user -> threads.submit(new Stays(user, new Random(random.nextLong()))))
              .toList();
      for (int stall = 0; stall < STALLS; stall++) {
        Thread.sleep(random.nextInt(1500, 4000));
        int node = random.nextInt(NODES);
        var length = Duration.ofMillis(random.nextInt(300, 5000));
        List<Integer> others = List.of((node + 1) % NODES, (node + 2) % NODES);
        servers.stall(length, List.of(node), others.subList(0, random.nextInt(1, 3)));
        Thread.sleep(length);
      }
      isOver = true;
      for (Future<Integer> user : users) {
        System.out.println("Seed " + SEED + ": a user had " + user.get() + " stays");
      }
    }
  }

  /** One user's, each in a new room. */
  private final class Stays implements Callable<Integer> {
    private final int number;
    private final String user;
    private final Random random;

    Stays(int number, Random random) {
      this.number = number;
      this.random = random;
      user = "user" + number;
    }

    @Override
    public Integer call() throws Exception {
      int count = 0;
      do {
        stay(user + "-" + count, Conduct.values()[(number + count++) % Conduct.values().length]);
      } while (!isOver);
      return count;
    }

    private void stay(String room, Conduct conduct) throws Exception {
      String member = "/v1/rooms/" + room + "/members/" + user;
      String head =
          "PUT "
              + member
              + " HTTP/1.1\r\nAuthorization: Bearer "
              + KEY
              + "\r\nConnection: close\r\n";
      try (var client = new Device(room);
          var proxy = new Socket("127.0.0.1", anApi().uri().getPort())) {
        proxy.setSoTimeout((int) PATIENCE.toMillis());
        proxy.getOutputStream().write(head.getBytes(US_ASCII));
        try (var impatient = new Socket("127.0.0.1", anApi().uri().getPort())) {
          impatient.getOutputStream().write((head + "\r\n").getBytes(US_ASCII));
        }
        Thread.sleep(600);
        insist("PUT", member, "");
        if (conduct != Conduct.MISSES_THE_WHOLE_STAY) {
          client.readUpTo("live");
          client.behave(conduct);
        }

        List<String> owed = List.of("one", "two", "three");
        owed.forEach(text -> post(room, text));
        insist("DELETE", member, "");
        client.tryToPost();
        post(room, "secret");
        finish(proxy);
        client.readUpTo("left");

        String story = "%s, who %s, heard %s".formatted(user, conduct, client.heard());
        assertThat(client.heard())
            .as("a removed user is out: %s", story)
            .noneMatch(it -> textOf(it).equals("secret") || type(it).equals("accepted"));
        List<JsonNode> beforeLeft =
            client.heard().stream().takeWhile(it -> !type(it).equals("left")).toList();
        if (beforeLeft.stream().noneMatch(it -> it.path("lost").asBoolean(false))) {
          assertThat(
                  beforeLeft.stream().filter(it -> type(it).equals("post")).map(it -> textOf(it)))
              .as("posts or a gap come before left: %s", story)
              .isEqualTo(owed);
        }
        try (var next = new Device(room)) {
          assertThat(next.signIn().path("rooms").toString())
              .as("an abandoned request undoes no removal: %s", story)
              .doesNotContain('"' + room + '"');
        }
      }
    }

    private static void finish(Socket proxy) {
      try {
        proxy.getOutputStream().write("\r\n".getBytes(US_ASCII));
        proxy.getInputStream().readAllBytes();
      } catch (IOException closed) {
        System.out.println("The node has not waited for a request's end: " + closed);
      }
    }

    private void post(String room, String text) {
      String body = "{'author':'bot','text':'%s','key':'%s'}".formatted(text, text);
      insist("POST", "/v1/rooms/" + room + "/posts", body);
    }

    private void insist(String method, String target, String body) {
      soon(
          method + " " + target,
          () -> {
            var api = new ApiCaller(anApi().uri(), "Bearer " + KEY);
            return api.callWithTag(method, target, body).status() < 300;
          });
    }

    private ServerApi anApi() {
      return apis.get(random.nextInt(NODES));
    }

    /** A client that cares for one room, and connects again whenever it must. */
    private final class Device implements AutoCloseable {
      private final String room;
      private final long since = System.currentTimeMillis();
      private final List<Talker> connections = new ArrayList<>();

      Device(String room) {
        this.room = room;
      }

      JsonNode signIn() {
        readUntil("signed_in", talker -> !talker.heard("signed_in").isEmpty());
        return connections.getLast().first("signed_in");
      }

      void readUpTo(String type) {
        connections.forEach(Talker::readOn);
        readUntil(type, _ -> heard().stream().anyMatch(it -> type(it).equals(type)));
      }

      private void readUntil(String what, Predicate<Talker> isThere) {
        soon(
            what + " in " + room,
            () -> {
              if (connections.isEmpty() || connections.getLast().socket().isInputClosed()) {
                connect();
              }
              return !connections.isEmpty() && isThere.test(connections.getLast());
            });
      }

      private void connect() {
        Map<String, String> positions =
            heard().stream()
                .filter(it -> it.has("position"))
                .map(it -> Map.of(room, it.path("position").asString()))
                .reduce(Map.of(), (_, later) -> later);
        unlessClosed(
            () -> {
              connections.add(servers.connect(random.nextInt(NODES)));
              connections
                  .getLast()
                  .send(
                      Map.of(
                          "type",
                          "sign_in",
                          "token",
                          servers.token(user),
                          "positions",
                          positions,
                          "left",
                          Map.of(),
                          "since",
                          since));
            });
      }

      void behave(Conduct conduct) {
        if (conduct == Conduct.STALLS) {
          connections.getLast().stopReading();
        } else if (conduct == Conduct.GOES_AWAY) {
          close();
        }
      }

      void tryToPost() {
        connections.forEach(talker -> unlessClosed(() -> talker.post(room, "late")));
      }

      /** Of its room, and the answer to its post. */
      List<JsonNode> heard() {
        return connections.stream()
            .flatMap(talker -> talker.heard().stream())
            .filter(it -> it.has("id") || it.path("room").asString().equals(room))
            .toList();
      }

      @Override
      public void close() {
        connections.forEach(Talker::close);
      }
    }
  }

  private static void unlessClosed(Runnable step) {
    try {
      step.run();
    } catch (CompletionException closed) {
      System.out.println("A connection has ended, or was refused: " + closed.getMessage());
    }
  }

  private static void soon(String what, Callable<Boolean> condition) {
    await(what)
        .atMost(PATIENCE)
        .dontCatchUncaughtExceptions()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .until(condition);
  }

  private static String textOf(JsonNode message) {
    return message.path("text").asString();
  }
}
