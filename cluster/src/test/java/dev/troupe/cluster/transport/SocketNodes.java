package dev.troupe.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.security.CertificateAuthority;
import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.stream.Recorder;
import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.Scheduler;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Nodes in this JVM that talk over loopback. Closing checks what they received. */
final class SocketNodes implements AutoCloseable {
  static final Address ANY_PORT = new Address("127.0.0.1", 0);

  record Node(Transport transport, Recorder recorder) {
    Member member() {
      return transport.streams().self();
    }

    Address address() {
      return member().address();
    }

    void keep(Node... others) {
      transport.streams().keepOpen(1, List.of(others).stream().map(Node::member).toList());
    }

    /** Waits for an open stream to the other node's name. */
    Recorder.End streamTo(Node other) {
      until(() -> recorder.hasOpenStreamTo(other.member().name()));
      return recorder.to(other.member().name()).getLast();
    }
  }

  private final Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Scheduler> schedulers = new ArrayList<>();
  private final Security tls;
  private int incarnations;

  SocketNodes(Path folder) throws IOException {
    this.folder = folder;
    tls = certificateOf("ours");
  }

  static void until(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(5)).atMost(Duration.ofSeconds(60)).until(condition);
  }

  Security tls() {
    return tls;
  }

  Security.MutualTls certificateOf(String newAuthority) throws IOException {
    Path files = folder.resolve(newAuthority);
    return CertificateAuthority.create(files, newAuthority).issue("node", files);
  }

  StreamSettings settings(String cluster, String name, Address address) {
    return StreamSettings.of(cluster, new Member(new NodeId(name, ++incarnations), address, "z"));
  }

  Node start(String name) throws IOException {
    return start(name, tls);
  }

  Node start(String name, Security security) throws IOException {
    return start(settings("test", name, ANY_PORT), ANY_PORT, security);
  }

  Node start(StreamSettings settings, Address listen, Security security) throws IOException {
    return start(new Transport(settings, listen, security, InetAddress::getAllByName));
  }

  Node start(Transport transport) {
    var node = new Node(transport, new Recorder(transport.streams()));
    nodes.add(node);
    // By this name, Warnings finds what the workers log while they serve the network.
    schedulers.add(new Scheduler("troupe-network-" + node.member().name() + "-workers", 1));
    transport.shareWith(schedulers.getLast());
    transport.start();
    return node;
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.transport().close());
    schedulers.forEach(Scheduler::close);
    nodes.forEach(node -> assertThat(node.recorder().violations()).isEmpty());
  }
}
