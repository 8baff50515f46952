package dev.troupe.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.transport.SocketNodes.Node;
import dev.troupe.cluster.view.Address;
import dev.troupe.knownbugs.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** C2: a seed may be a DNS name with several addresses, and the nodes behind all are reached. */
@Timeout(120)
class SeedWithManyAddressesTest {
  private static final String OWN = "127.0.0.11";
  private static final String FIRST = "127.0.0.12";
  private static final String SECOND = "127.0.0.13";

  private SocketNodes nodes;
  private int port;

  @BeforeEach
  void startTheOthers(@TempDir Path folder) throws IOException {
    nodes = new SocketNodes(folder);
    port = start("b", new Address(FIRST, 0), List.of()).address().port();
    start("c", new Address(SECOND, port), List.of());
  }

  @AfterEach
  void close() {
    nodes.close();
  }

  /** The control. */
  @Test
  void aSeedWithOneAddressIsReached() throws Exception {
    Node node = start("a", new Address(OWN, port), List.of(FIRST));

    assertThat(dialsUntil(node, () -> node.recorder().hasOpenStreamTo("b"))).isTrue();
  }

  @Test
  @KnownBug("C2")
  void aNodeThatIsAmongTheAddressesOfItsSeedReachesAnother() throws Exception {
    Node node = start("a", new Address(OWN, port), List.of(OWN, FIRST, SECOND));

    boolean reached =
        dialsUntil(
            node,
            () -> node.recorder().hasOpenStreamTo("b") || node.recorder().hasOpenStreamTo("c"));

    assertThat(reached).as("a stream to b or c, after 8 s of dialing").isTrue();
  }

  @Test
  @KnownBug("C2")
  void theNodesAtAllAddressesAreReached() throws Exception {
    Node node = start("a", new Address(OWN, port), List.of(FIRST, SECOND));

    boolean reached =
        dialsUntil(
            node,
            () -> node.recorder().hasOpenStreamTo("b") && node.recorder().hasOpenStreamTo("c"));

    assertThat(reached).as("streams to b and c, after 8 s of dialing").isTrue();
  }

  /** Twice a second, as a node does that is looking for its cluster. */
  private boolean dialsUntil(Node node, BooleanSupplier done) throws InterruptedException {
    for (int dials = 0; dials < 16 && !done.getAsBoolean(); dials++) {
      node.transport().streams().dial(new Address("seeds.test", port));
      Thread.sleep(500);
    }
    return done.getAsBoolean();
  }

  private Node start(String name, Address own, List<String> seedHosts) throws IOException {
    var answer = new InetAddress[seedHosts.size()];
    for (int index = 0; index < answer.length; index++) {
      answer[index] = InetAddress.getByName(seedHosts.get(index));
    }
    return nodes.start(
        new Transport(nodes.settings("test", name, own), own, nodes.tls(), _ -> answer));
  }
}
