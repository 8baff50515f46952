package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.HeldWorkers;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.relief.Strain;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * L2600. The first node has one worker, which is held. All share this JVM's cores, so the others
 * are said to be calm, and to have idle ones.
 */
@SuppressWarnings("NullAway.Init")
class ReliefTest {
  private static final int USERS = 20;
  private static final int TRY_ELSEWHERE = 1013;

  private final List<Server> servers = new ArrayList<>();
  private Tokens tokens;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var nodes = new InJvmCluster().init(folder, 3);
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    for (String name : nodes.names()) {
      Server server =
          Server.start(nodes.builder(name).set("workers", "1"), tokens, anyPort, Limits.DEFAULT);
      server.chat().relief().correctWith(_ -> new Strain(0, 0, 0, 1));
      servers.add(server);
    }
    await().atMost(PATIENCE).until(() -> servers.stream().allMatch(it -> it.chat().hasStarted()));
    await().atMost(PATIENCE).until(() -> late().relief().peersMet() == 2);
  }

  @AfterEach
  void stop() {
    servers.forEach(Server::close);
  }

  @Test
  void aNodeWhoseWorkersAreHeldRefusesSignInsAndShedsSomeWholeUsersUntilItHasCaughtUp() {
    List<List<Talker>> users =
        IntStream.range(0, USERS)
            .mapToObj(user -> List.of(signIn(0, "user" + user), signIn(0, "user" + user)))
            .toList();
    Talker bystander = signIn(1, "bystander");
    late().relief().correctWith(it -> new Strain(it.backlogMillis(), 0, 0, 0));

    try (var _ = new HeldWorkers(servers.getFirst().node())) {
      await().atMost(PATIENCE).until(() -> late().relief().sentAway() > 0);
      assertThat(late().takesSignIns()).isFalse();
      assertThat(late().takesClients()).isTrue();
    }

    await().atMost(PATIENCE).until(late()::takesSignIns);
    long sent = late().relief().sentAway();
    await()
        .atMost(PATIENCE)
        .until(() -> users.stream().flatMap(List::stream).filter(this::wasShed).count() == sent);
    assertThat(sent).isLessThan(USERS);
    assertThat(users).allMatch(it -> wasShed(it.getFirst()) == wasShed(it.getLast()));
    assertThat(wasShed(bystander)).isFalse();
    assertThat(servers.get(1).chat().takesSignIns()).isTrue();
  }

  private boolean wasShed(Talker client) {
    return !client.isOpen() && client.closeCode() == TRY_ELSEWHERE;
  }

  private Chat late() {
    return servers.getFirst().chat();
  }

  private Talker signIn(int node, String user) {
    return Talker.signIn(servers.get(node).gateway().uri(), tokens, user, "hall");
  }
}
