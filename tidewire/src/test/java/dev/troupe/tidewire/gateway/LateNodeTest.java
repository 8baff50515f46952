package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Placement;
import dev.troupe.node.fixture.HeldWorkers;
import dev.troupe.node.fixture.InJvmCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2460. The reader's node has one worker, and the room and its author are on another node. */
@SuppressWarnings("NullAway.Init")
class LateNodeTest {
  private final List<Server> servers = new ArrayList<>();
  private Tokens tokens;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var nodes = new InJvmCluster().init(folder, 3);
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    for (String name : nodes.names()) {
      servers.add(
          Server.start(nodes.builder(name).set("workers", "1"), tokens, anyPort, Limits.DEFAULT));
    }
    await().atMost(PATIENCE).until(() -> servers.stream().allMatch(it -> it.chat().hasStarted()));
    servers.get(1).chat().room("hall").start(Placement.NEAR_CALLER).join();
  }

  @AfterEach
  void stop() {
    servers.forEach(Server::close);
  }

  @Test
  void aClientIsToldInTimeWhileTheWorkersAreHeldAndIsLiveAgainAfterwards() {
    Talker ada = signIn(0, "ada");
    Talker bob = signIn(1, "bob");
    bob.say("hall", "early");
    ada.hear("early");
    int before = ada.heard().size();

    try (var _ = new HeldWorkers(servers.getFirst().node())) {
      bob.say("hall", "late");
      await()
          .atMost(Duration.ofSeconds(5))
          .pollInterval(Duration.ofMillis(10))
          .until(() -> ada.heard().size() > before);
      assertThat(type(ada.heard().get(before))).isEqualTo("interrupted");
    }

    await().atMost(PATIENCE).until(() -> type(ada.heard().getLast()).equals("live"));
    assertThat(ada.heard().stream().skip(before).map(Talker::type))
        .containsExactlyInAnyOrder("interrupted", "signed_in", "post", "live");
    bob.say("hall", "on time");
    ada.hear("on time");
    bob.hear("on time");
    assertThat(ada.numbersHeard()).isEqualTo(bob.numbersHeard());
    assertThat(bob.heard("interrupted")).isEmpty();
  }

  private Talker signIn(int node, String user) {
    return Talker.signIn(servers.get(node).gateway().uri(), tokens, user, "hall");
  }
}
