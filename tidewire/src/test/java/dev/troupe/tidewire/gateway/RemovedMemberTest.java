package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.node.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W2. A deployment puts a user out of a room through {@code Chat.roomsOf}: "The user follows
 * whatever is written here". Nothing that the user's own clients send may keep it in.
 */
@SuppressWarnings("NullAway.Init")
class RemovedMemberTest {
  private static final int DEVICES = 30;

  /** Each device sends 40 frames a second, of the 50 that it may. */
  private static final long BETWEEN_JOINS = Duration.ofSeconds(1).toNanos() / (40 * DEVICES);

  private final List<Server> servers = new ArrayList<>();
  private Tokens tokens;
  private volatile boolean isOver;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    List<Plan> plans =
        IntStream.range(0, 3)
            .mapToObj(i -> new Plan("n" + i, new Address("127.0.0.1", port + i), "z", Path.of("d")))
            .toList();
    var cluster = ClusterFolder.init(folder.resolve("cluster"), plans);
    for (Plan plan : plans) {
      servers.add(
          Server.start(
              Node.fromFile(cluster.configuration(plan.name())),
              tokens,
              new InetSocketAddress("127.0.0.1", 0),
              Limits.DEFAULT));
    }
    servers.forEach(server -> server.node().awaitReady(PATIENCE));
  }

  @AfterEach
  void stop() {
    isOver = true;
    servers.parallelStream().forEach(Server::close);
  }

  @Test
  @KnownBug("W2")
  void aUserThatKeepsJoiningAnotherRoomIsPutOutAllTheSame() throws InterruptedException {
    putOutWhileItsDevicesSend(id -> request(id, "join", "lobby"));
  }

  /** The control. */
  @Test
  void asIsOneThatKeepsLeavingAnother() throws InterruptedException {
    putOutWhileItsDevicesSend(id -> request(id, "leave", "lobby"));
  }

  private static Map<String, ?> request(int id, String type, String room) {
    return Map.of("type", type, "id", id, "room", room);
  }

  private void putOutWhileItsDevicesSend(IntFunction<Map<String, ?>> request)
      throws InterruptedException {
    Talker boss = signIn("boss", "board");
    Talker mallory = signIn("mallory", "board", "lobby");
    List<Talker> devices = IntStream.range(0, DEVICES).mapToObj(_ -> signIn("mallory")).toList();
    Thread.ofPlatform().daemon().start(() -> repeat(request, devices));
    Thread.sleep(Duration.ofSeconds(2));

    servers.get(1).chat().roomsOf("mallory").remove("board").join();
    Thread.sleep(Duration.ofSeconds(10));

    boss.say("board", "now that mallory is gone");
    String answer = type(mallory.answerTo(mallory.post("board", "am I?")));
    var texts = mallory.heard("post").stream().map(post -> post.path("text").asString()).toList();
    assertThat(texts).as("what mallory reads 10 s later, when her post is %s", answer).isEmpty();
    assertThat(answer).isEqualTo("refused");
  }

  private void repeat(IntFunction<Map<String, ?>> request, List<Talker> devices) {
    long due = System.nanoTime();
    for (int id = 0; !isOver; id++) {
      devices.get(id % DEVICES).send(request.apply(id));
      due = Math.max(due + BETWEEN_JOINS, System.nanoTime() - 100 * BETWEEN_JOINS);
      LockSupport.parkNanos(due - System.nanoTime());
    }
  }

  private Talker signIn(String user, String... rooms) {
    return Talker.signIn(servers.getFirst().gateway().uri(), tokens, user, rooms);
  }
}
