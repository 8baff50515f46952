package dev.troupe.tidewire.gateway;

import dev.troupe.cluster.OpenFiles;
import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one node's chat to WebSocket clients. */
public final class Gateway implements AutoCloseable {
  static final String PATH = "/chat";

  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
  private static final Duration TO_CLOSE = Duration.ofSeconds(3);

  /** Linux lowers this to {@code net.core.somaxconn}. */
  private static final int WAITING_IN_KERNEL = 65_535;

  /** A loop only reads, since sessions write for themselves. */
  private static final int CORES_PER_LOOP = 4;

  private final Roster roster;
  private final List<Loop> loops = new ArrayList<>();
  private final ServerSocketChannel listener;
  private final Thread acceptor;
  private final URI uri;

  /**
   * Starts listening. Clients are sent elsewhere until the node is ready, and once it drains.
   *
   * @param address port 0 stands for any
   * @throws IllegalStateException if it cannot listen there
   */
  public Gateway(Node node, Chat chat, Tokens tokens, InetSocketAddress address, Limits limits) {
    OpenFiles files = OpenFiles.ofThisJvm();
    roster = new Roster(files.forApplication());
    if (roster.maxSignedIn() < Limits.MAX_CONNECTIONS) {
      LOG.info(
          "This node takes {} clients at most, since it may open only {} files (ulimit -n)",
          roster.maxSignedIn(),
          files.limit());
    }
    var service =
        new Service(node, chat, tokens, limits, roster, new RecentPosts(), new AtomicLong());
    try {
      listener = listen(address);
      while (loops.size() * CORES_PER_LOOP < Runtime.getRuntime().availableProcessors()) {
        loops.add(new Loop(service, "gateway-" + loops.size()));
      }
    } catch (IOException | UnresolvedAddressException failure) {
      throw new IllegalStateException(
          "Cannot listen for clients on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), failure));
    }
    acceptor =
        Thread.ofPlatform()
            .daemon()
            .name("gateway-acceptor")
            .start(new Acceptor(listener, roster, loops)::run);
    String host = address.getHostString();
    int port = listener.socket().getLocalPort();
    uri = URI.create("ws://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port + PATH);
  }

  /** Where it listens. */
  public URI uri() {
    return uri;
  }

  /** How many clients are signed in. */
  public int clientCount() {
    return roster.signedIn();
  }

  /** Stops listening, and tells every client to go elsewhere. */
  @Override
  public void close() {
    try {
      listener.close();
      acceptor.interrupt();
      acceptor.join(TO_CLOSE);
      loops.forEach(loop -> loop.dismissAll(Farewell.GOING_AWAY));
      roster.awaitEmpty(TO_CLOSE);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot stop listening on " + uri, failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      loops.forEach(Loop::stop);
    }
  }

  private static ServerSocketChannel listen(InetSocketAddress address) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    try {
      return listener.bind(address, WAITING_IN_KERNEL);
    } catch (IOException | RuntimeException failure) {
      listener.close();
      throw failure;
    }
  }
}
