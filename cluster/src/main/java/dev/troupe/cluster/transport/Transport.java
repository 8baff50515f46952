package dev.troupe.cluster.transport;

import dev.troupe.cluster.protocol.Loop;
import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.stream.Connection;
import dev.troupe.cluster.stream.StreamManager;
import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.cluster.stream.StreamStatistics;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.Scheduler;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One node's streams, over TCP. Make it, let each channel be served, then start it. */
public final class Transport implements AutoCloseable {
  private static final Duration DRAIN_TIME = Duration.ofSeconds(1);
  private static final Duration STOP_TIME = Duration.ofSeconds(10);
  private static final Duration DRAIN_POLL = Duration.ofMillis(2);

  private final @Nullable TlsFiles tls;
  private final SocketNetwork network;
  private final Channel server;
  private final StreamManager streamManager;
  private final AtomicBoolean closed = new AtomicBoolean();

  /**
   * Checks the certificates and takes the port.
   *
   * @param listen port 0 takes any that is free; if the node's own address has port 0 as well, it
   *     gets the one taken
   * @throws IOException with a message fit for an operator
   */
  public Transport(StreamSettings settings, Address listen, Security security) throws IOException {
    this(settings, listen, security, InetAddress::getAllByName);
  }

  Transport(StreamSettings settings, Address listen, Security security, HostResolver.Lookup lookup)
      throws IOException {
    this(settings, listen, security, lookup, new HeavyTraffic());
  }

  Transport(
      StreamSettings settings,
      Address listen,
      Security security,
      HostResolver.Lookup lookup,
      IntPredicate isHeavyAfter)
      throws IOException {
    tls =
        switch (security) {
          case Security.MutualTls files -> new TlsFiles(files);
          case Security.Plaintext _ -> null;
        };
    network =
        new SocketNetwork(settings.self().name(), localHost(listen), tls, lookup, isHeavyAfter);
    try {
      server = network.listen(listen.port(), this::accept);
      streamManager = new StreamManager(withPortOf(server, settings), network);
    } catch (IOException failure) {
      network.close();
      throw cannotListen(listen, failure);
    } catch (RuntimeException failure) {
      network.close();
      throw failure;
    }
  }

  private static InetAddress localHost(Address listen) throws IOException {
    try {
      return InetAddress.getByName(listen.host());
    } catch (IOException failure) {
      throw cannotListen(listen, failure);
    }
  }

  private static IOException cannotListen(Address listen, IOException failure) {
    return new IOException(
        "cannot listen on %s: the port is in use, or that is not an address of this machine (%s)"
            .formatted(listen, failure.getMessage()),
        failure);
  }

  private static StreamSettings withPortOf(Channel server, StreamSettings settings) {
    Member self = settings.self();
    if (self.address().port() != 0) {
      return settings;
    }
    int port = ((InetSocketAddress) server.localAddress()).getPort();
    return new StreamSettings(
        settings.cluster(),
        new Member(self.id(), new Address(self.address().host(), port), self.zone()),
        settings.peerBudgetBytes(),
        settings.nodeBudgetBytes());
  }

  private Connection.Listener accept(Connection connection) {
    return streamManager.accept(connection);
  }

  /** The streams, none of which opens before {@link #start}. */
  public Streams streams() {
    return streamManager;
  }

  /** See {@link StreamManager#whenReplaced}. */
  public CompletableFuture<String> whenReplaced() {
    return streamManager.whenReplaced();
  }

  /** See {@link StreamManager#whenTurnedAway}. */
  public void whenTurnedAway(Consumer<NodeId> listener) {
    streamManager.whenTurnedAway(listener);
  }

  /**
   * Lets {@code workers} take turns at being the network's thread, which saves waking one for each
   * message. Call it before {@link #start}.
   */
  public void shareWith(Scheduler workers) {
    network.shareWith(workers);
  }

  /** See {@link StreamManager#takeDetours}. */
  public void takeDetours() {
    streamManager.takeDetours();
  }

  /** See {@link StreamManager#poorLinks}. */
  public CompletableFuture<Set<String>> poorLinks() {
    return CompletableFuture.supplyAsync(streamManager::poorLinks, network::execute);
  }

  /** Goes on the network. */
  public void start() {
    if (tls != null) {
      tls.follow();
    }
    streamManager.start();
    network.execute(() -> server.config().setAutoRead(true));
  }

  /** The network's thread. */
  public Loop loop() {
    return new Loop(network::execute, () -> 0, network::threadInCharge);
  }

  /** Whether the network has been refused memory. It may have lost anything, so it must close. */
  public boolean hasRunOutOfMemory() {
    return network.hasRunOutOfMemory();
  }

  /** When the certificate that new connections use ends. It is empty without TLS. */
  public Optional<Instant> certificateExpiry() {
    return Optional.ofNullable(tls).map(files -> files.current().expiry);
  }

  /** The counts so far. */
  public StreamStatistics statistics() {
    return streamManager.statistics();
  }

  /**
   * Gives what was sent up to a second to arrive, ends every stream so that the peers know at once,
   * and frees the port. Not for the network's thread.
   */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      if (tls != null) {
        tls.close();
      }
      var stopped = new CompletableFuture<Boolean>();
      long deadline = network.nanoTime() + DRAIN_TIME.toNanos();
      network.execute(() -> stopOnceDrained(deadline, stopped));
      stopped.completeOnTimeout(false, STOP_TIME.toNanos(), TimeUnit.NANOSECONDS).join();
      network.close();
    }
  }

  private void stopOnceDrained(long deadline, CompletableFuture<Boolean> stopped) {
    if (streamManager.isDrained() || network.nanoTime() - deadline > 0) {
      streamManager.stop();
      stopped.complete(true);
    } else {
      network.schedule(DRAIN_POLL.toNanos(), () -> stopOnceDrained(deadline, stopped));
    }
  }
}
