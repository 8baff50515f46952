package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Placement;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Write;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * L1. "The last join or leave that was answered with {@code done} stands", and {@code left} means
 * that the user is no longer a member. Each user's leave is stored beyond a cut. It then joins
 * again on its own side, which is answered with {@code done}, so it must not be told that it has
 * left.
 */
class JoinInACutTest {
  private static final Set<String> OUR_SIDE = Set.of("n0", "n1", "n2");
  private static final int NODES = 6;
  private static final int FIRST_HOST = 11;
  private static final int USERS = 20;

  @TempDir Path folder;

  private final List<ServerSocket> proxies = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Chat> chats = new ArrayList<>();
  private volatile CompletableFuture<Boolean> healed = CompletableFuture.completedFuture(true);

  @AfterEach
  void stop() throws IOException {
    healed.complete(true);
    nodes.parallelStream().forEach(Node::close);
    for (ServerSocket proxy : proxies) {
      proxy.close();
    }
  }

  @Test
  @KnownBug(value = "L1", race = true)
  void aJoinThatNoHomeHasYetIsNotUndoneAfterTheHeal() throws Exception {
    assertThat(usersToldThatTheyHaveLeft(0)).isEmpty();
  }

  /** The leave and the join are the same, but one home of each user's rooms has the join. */
  @Test
  void control_norIsOneThatAHomeHas() throws Exception {
    assertThat(usersToldThatTheyHaveLeft(1)).isEmpty();
  }

  private List<String> usersToldThatTheyHaveLeft(int homesOnOurSide) throws Exception {
    startCluster();
    Chat ours = chats.getFirst();
    String room = names("hall", name -> staysOurs("room/" + name)).findFirst().orElseThrow();
    ours.room(room).start(Placement.NEAR_CALLER).join();
    Predicate<String> fits =
        name ->
            staysOurs("user/" + name)
                && onOurSide(nodes.getFirst().state().homes("rooms/" + name)) == homesOnOurSide;
    List<Person> people =
        names("ada", fits).limit(USERS).map(name -> new Person(ours, name, room)).toList();

    healed = new CompletableFuture<>();
    await().atMost(PATIENCE).until(() -> nodes.stream().allMatch(JoinInACutTest::reachesOneSide));
    for (Person person : people) {
      chats.getLast().roomsOf(person.user()).remove(room).retrying(PATIENCE).join();
      person.send(new Request.Join(1, room));
      assertThat(person.next(Notice.Answer.class)).isEqualTo(new Notice.Done(1));
    }
    writeOtherThings();
    healed.complete(true);
    await().atMost(PATIENCE).until(nodes.getFirst().state()::isConverging);
    Thread.sleep(5_000);

    for (Person person : people) {
      assertThat(ours.roomsOf(person.user()).readAgreed().join().value()).containsOnlyKeys(room);
    }
    return people.stream()
        .filter(person -> person.notices.contains(new Notice.Left(room)))
        .map(Person::user)
        .toList();
  }

  /** So that repair takes some of its 3 s, as it does in a cluster that is in use. */
  private void writeOtherThings() {
    var state = nodes.getFirst().state();
    IntStream.range(0, 200_000)
        .mapToObj(key -> state.set("other/" + key, String.class).add("x".repeat(200)))
        .map(write -> write.retrying(PATIENCE))
        .toList()
        .forEach(Write::join);
  }

  private static boolean reachesOneSide(Node node) {
    return node.cluster().reachable().size() < NODES / 2;
  }

  private boolean staysOurs(String name) {
    View view = nodes.getFirst().cluster().view().orElseThrow();
    return onOurSide(view.group(view.shardOf(name)).seats()) == OUR_SIDE.size();
  }

  private static long onOurSide(List<String> names) {
    return names.stream().filter(OUR_SIDE::contains).count();
  }

  private static Stream<String> names(String prefix, Predicate<String> fits) {
    return IntStream.range(0, 100_000).mapToObj(number -> prefix + number).filter(fits);
  }

  private void startCluster() throws IOException {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    var plans = new ArrayList<Plan>();
    for (int node = 0; node < NODES; node++) {
      plans.add(new Plan("n" + node, new Address(host(node), port), "z", Path.of("d")));
      proxy(node, port, port + 1);
    }
    var cluster = ClusterFolder.init(folder, plans);
    for (int node = 0; node < NODES; node++) {
      nodes.add(
          Node.fromFile(cluster.configuration("n" + node))
              .set("bind", host(node) + ":" + (port + 1))
              .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
              .start());
    }
    for (Node node : nodes) {
      chats.add(new Chat(node.awaitReady(PATIENCE), new RestartLimit(3, Duration.ofSeconds(5))));
    }
  }

  private static String host(int node) {
    return "127.0.0." + (FIRST_HOST + node);
  }

  private void proxy(int node, int port, int target) throws IOException {
    var listener = new ServerSocket(port, 50, InetAddress.getByName(host(node)));
    proxies.add(listener);
    Runnable accepting =
        () -> {
          while (!listener.isClosed()) {
            try {
              pass(listener.accept(), node, target);
            } catch (IOException _) {
              // That node is not listening yet, or the test is over.
            }
          }
        };
    Thread.ofPlatform().daemon().start(accepting);
  }

  /** A node dials from its own address, so the proxy knows the pair. */
  private void pass(Socket from, int node, int target) throws IOException {
    try {
      var to = new Socket(InetAddress.getByName(host(node)), target);
      int dialler = from.getInetAddress().getAddress()[3] - FIRST_HOST;
      boolean crosses = OUR_SIDE.contains("n" + node) != OUR_SIDE.contains("n" + dialler);
      Thread.ofPlatform().daemon().start(() -> copy(from, to, crosses));
      Thread.ofPlatform().daemon().start(() -> copy(to, from, crosses));
    } catch (IOException refused) {
      from.close();
      throw refused;
    }
  }

  private void copy(Socket from, Socket to, boolean crosses) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        if (crosses) {
          healed.join();
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException _) {
      // One end has closed, and now both have.
    }
  }
}
