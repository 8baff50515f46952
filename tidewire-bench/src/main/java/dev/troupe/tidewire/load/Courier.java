package dev.troupe.tidewire.load;

import dev.troupe.cluster.view.Address;
import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Pid;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies each {@link Route}'s log to its node as it grows, for machines that share no disk. What a
 * client got in the last milliseconds before a kill does not get there. It is then as if it had
 * never left the dying machine, as happens on a real socket.
 *
 * <p>Real clients carry their positions themselves. So the logs have connections of their own: they
 * neither load the streams that are being measured, nor fall behind when one of those ends.
 */
final class Courier {
  private static final Logger LOG = LoggerFactory.getLogger(Courier.class);

  /** At 2 ms, the senders to 19 heirs took 0.4 cores from a node that had none to spare. */
  private static final Duration POLL = Duration.ofMillis(25);

  /** Trips go to all nodes at once, and so make at most a thousand chunks a second together. */
  private static final Duration POLL_FOR_EACH_NODE = Duration.ofMillis(1);

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** Asks a node for the port on which it takes logs. */
  record WhichPort(Pid<Integer> reply) {}

  private final Stage stage;
  private final List<String> addresses;
  private final Map<Route, ClientLog> received = new ConcurrentHashMap<>();
  private final Map<Route, Long> sent = new ConcurrentHashMap<>();

  Courier(Stage stage, List<String> addresses) {
    this.stage = stage;
    this.addresses = addresses;
  }

  /** Receives logs until it is interrupted. A cut may take its name away for a while. */
  void receive() throws IOException, InterruptedException, ExecutionException {
    try (var server = new ServerSocket(0, addresses.size(), hostOf(stage.index()))) {
      Thread.ofPlatform().daemon().name("accepting clients").start(() -> accept(server));
      int port = server.getLocalPort();
      while (true) {
        Pid<WhichPort> guide = stage.node().spawn((_, question) -> question.reply.send(port));
        if (guideOf(stage.index()).register(guide).get() instanceof Registration.Held<WhichPort>) {
          stage.node().whenDown(guide).get();
        } else {
          stage.node().kill(guide);
          Thread.sleep(RETRY);
        }
      }
    }
  }

  /** Sends one log of a kill or a drain until it is interrupted. */
  void send(Route route, ClientLog log) throws InterruptedException {
    send(route, log, POLL);
  }

  /** The same for a log of {@link Trips}. */
  void sendTrips(Route route, ClientLog log) throws InterruptedException {
    Duration forAll = POLL_FOR_EACH_NODE.multipliedBy(addresses.size());
    send(route, log, forAll.compareTo(POLL) > 0 ? forAll : POLL);
  }

  private void send(Route route, ClientLog log, Duration poll) throws InterruptedException {
    while (true) {
      try (var socket = new Socket()) {
        int port = guideOf(route.to()).call(WhichPort::new, PATIENCE);
        socket.connect(new InetSocketAddress(hostOf(route.to()), port), (int) PATIENCE.toMillis());
        send(route, log, poll, socket);
      } catch (CallFailedException | IOException failure) {
        LOG.debug("Cannot send the clients of {} yet", route, failure);
        Thread.sleep(RETRY);
      }
    }
  }

  boolean hasSent(Route route, ClientLog log) {
    return sent.getOrDefault(route, 0L) == log.length();
  }

  /** The receiver says how much of the log it has, at first and after each chunk. */
  private void send(Route route, ClientLog log, Duration poll, Socket socket)
      throws IOException, InterruptedException {
    socket.setTcpNoDelay(true);
    var in = new DataInputStream(socket.getInputStream());
    var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    out.writeInt(route.move());
    out.writeInt(route.from());
    while (true) {
      out.flush();
      long offset = in.readLong();
      sent.put(route, offset);
      log.awaitMoreThan(offset);
      if (log.length() - offset < Route.CHUNK_BYTES) {
        Thread.sleep(poll);
      }
      ByteBuffer lines = ClientLog.read(route.file(stage), offset, Route.CHUNK_BYTES);
      out.writeLong(offset);
      out.writeInt(lines.limit());
      out.write(lines.array(), 0, lines.limit());
    }
  }

  private void accept(ServerSocket server) {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.ofPlatform().daemon().name("storing clients").start(() -> store(socket));
      }
    } catch (IOException closed) {
      LOG.debug("No more clients are taken in", closed);
    }
  }

  private void store(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      ClientLog log = logOf(new Route(in.readInt(), in.readInt(), stage.index()));
      byte[] chunk = new byte[Route.CHUNK_BYTES];
      while (true) {
        out.writeLong(log.length());
        out.flush();
        long offset = in.readLong();
        int length = in.readInt();
        in.readFully(chunk, 0, length);
        synchronized (log) {
          if (offset == log.length()) {
            log.append(ByteBuffer.wrap(chunk, 0, length));
          }
        }
      }
    } catch (IOException ended) {
      LOG.debug("A node has stopped sending its clients", ended);
    }
  }

  private synchronized ClientLog logOf(Route route) throws IOException {
    ClientLog log = received.get(route);
    if (log == null) {
      log = new ClientLog(route.file(stage));
      received.put(route, log);
    }
    return log;
  }

  private InetAddress hostOf(int node) throws IOException {
    return InetAddress.getByName(Address.parse(addresses.get(node)).host());
  }

  private Name<WhichPort> guideOf(int node) {
    return stage.node().name("clients/" + node, WhichPort.class);
  }
}
