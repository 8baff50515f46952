package dev.troupe.cluster.transport;

import static dev.troupe.cluster.protocol.Lane.LIVE;
import static dev.troupe.cluster.protocol.Lane.URGENT;
import static dev.troupe.cluster.transport.SocketNodes.ANY_PORT;
import static dev.troupe.cluster.transport.SocketNodes.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.stream.Recorder.End;
import dev.troupe.cluster.stream.StreamEnding.Cause;
import dev.troupe.cluster.transport.SocketNodes.Node;
import dev.troupe.cluster.view.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams over real sockets. */
class TransportTest {
  private SocketNodes nodes;
  private Relay relay;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    nodes = new SocketNodes(folder);
    relay = new Relay();
  }

  @AfterEach
  void close() throws IOException {
    relay.close();
    nodes.close();
  }

  /** Starts a node that can be reached only through the relay, and that reaches nobody. */
  private Node startBehindRelay(String name) throws IOException {
    Address listen;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listen = new Address("127.0.0.1", free.getLocalPort());
    }
    Node node = nodes.start(nodes.settings("test", name, relay.address()), listen, nodes.tls());
    relay.forwardTo(listen);
    return node;
  }

  private Node startUnreachable(String name) throws IOException {
    return nodes.start(
        nodes.settings("test", name, new Address("127.0.0.1", 1)), ANY_PORT, nodes.tls());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void framesOfManyThreadsArriveOnceAndInOrderOnEachLane(boolean tls) throws Exception {
    Security security = tls ? nodes.tls() : new Security.Plaintext();
    Node a = nodes.start("a", security);
    Node b = nodes.start("b", security);
    a.keep(b);
    b.keep(a);
    List<End> ends = List.of(a.streamTo(b), b.streamTo(a));

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var senders = new ArrayList<Future<Boolean>>();
      for (int seed = 0; seed < 12; seed++) {
        End end = ends.get(seed % 2);
        var random = new SplittableRandom(seed);
        senders.add(threads.submit(() -> sendMixed(end, random, 10_000)));
      }
      for (var sender : senders) {
        assertThat(sender.get()).isTrue();
      }
    }

    awaitAll(ends.get(0), ends.get(1));
    awaitAll(ends.get(1), ends.get(0));
    until(() -> b.transport().statistics().backlogBytes() == 0);
    var traffic = a.transport().statistics().total();
    assertThat(traffic.lane(LIVE).framesSent()).isEqualTo(ends.get(0).sent(LIVE));
    assertThat(traffic.lane(LIVE).bytesReceived())
        .isEqualTo(b.transport().statistics().total().lane(LIVE).bytesSent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void socketsThatKeepChangingThreadsLoseNothingAndKeepTheirConnection(boolean tls)
      throws Exception {
    Security security = tls ? nodes.tls() : new Security.Plaintext();
    Node a = startRestless("a", security);
    Node b = startRestless("b", security);
    a.keep(b);
    End there = a.streamTo(b);
    End back = b.streamTo(a);
    var random = new SplittableRandom(1);

    for (int round = 0; round < 100; round++) {
      assertThat(sendMixed(there, random, 200) && sendMixed(back, random, 200)).isTrue();
      awaitAll(there, back);
      awaitAll(back, there);
    }

    assertThat(b.transport().statistics().resumptions())
        .as("new connections, which only a stall of the machine may cause")
        .isLessThan(10);
    assertThat(socketThreadsOf("a")).isPositive();
    a.transport().close();
    until(() -> back.hasEnded() && socketThreadsOf("a") == 0);
  }

  /** Its traffic counts as heavy or as light at random. */
  private Node startRestless(String name, Security security) throws IOException {
    var random = new SplittableRandom(name.hashCode());
    var settings = nodes.settings("test", name, ANY_PORT);
    return nodes.start(
        new Transport(
            settings, ANY_PORT, security, InetAddress::getAllByName, _ -> random.nextBoolean()));
  }

  private static long socketThreadsOf(String node) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("troupe-sockets-" + node))
        .count();
  }

  @Test
  void resetsInMidFlightLoseNothingAndEndNothing() throws Exception {
    Node a = startUnreachable("a");
    Node b = startBehindRelay("b");
    a.keep(b);
    End there = a.streamTo(b);
    End back = b.streamTo(a);
    var random = new SplittableRandom(1);

    for (int round = 1; round <= 5; round++) {
      long resumed = b.transport().statistics().resumptions();
      assertThat(sendMixed(there, random, 3_000) && sendMixed(back, random, 3_000)).isTrue();
      relay.reset();
      until(() -> b.transport().statistics().resumptions() > resumed);
    }

    awaitAll(there, back);
    awaitAll(back, there);
    assertThat(there.hasEnded() || back.hasEnded()).isFalse();
  }

  @Test
  void aMessageOf64MibArrivesAndEndsNothing() throws Exception {
    Node a = nodes.start("a");
    Node b = nodes.start("b");
    a.keep(b);
    End there = a.streamTo(b);
    End here = b.streamTo(a);

    there.send(LIVE, 64 << 20);

    until(() -> here.received(LIVE) == 1 || here.hasEnded());
    assertThat(there.hasEnded() || here.hasEnded()).isFalse();
  }

  @Test
  void aSilentPeerHoldsUpNobodyAndItsStreamEndsAtBothEnds() throws Exception {
    Node a = startUnreachable("a");
    Node silent = startBehindRelay("silent");
    Node b = nodes.start("b");
    a.keep(silent, b);
    End stalled = a.streamTo(silent);
    End stalledBack = silent.streamTo(a);
    End flowing = a.streamTo(b);

    relay.hold(true);
    long cutAt = System.nanoTime();
    while (stalled.stream().isOpen() && !stalled.stream().isCongested(LIVE)) {
      stalled.send(LIVE, 10_000);
    }
    assertThat(sendMixed(flowing, new SplittableRandom(1), 1_000)).isTrue();
    awaitAll(flowing, b.streamTo(a));
    assertThat(stalled.hasEnded()).isFalse();

    assertThat(becomesClear(stalled, LIVE)).isTrue();
    until(() -> stalled.hasEnded() && stalledBack.hasEnded());
    assertThat(Duration.ofNanos(System.nanoTime() - cutAt)).isLessThan(Duration.ofSeconds(5));
    assertThat(stalled.ending().cause()).isEqualTo(Cause.SILENT);
    assertThat(flowing.hasEnded()).isFalse();

    relay.hold(false);
    assertThat(a.streamTo(silent)).isNotSameAs(stalled);
  }

  @Test
  void onASlowLinkUrgentFramesPassABacklogOfManySeconds() throws Exception {
    Node a = startUnreachable("a");
    Node b = startBehindRelay("b");
    a.keep(b);
    End there = a.streamTo(b);
    End here = b.streamTo(a);
    relay.throttle(500_000);
    for (int frame = 0; frame < 2_000; frame++) {
      there.send(Lane.BULK, 10_000);
    }
    until(() -> here.received(Lane.BULK) > 30);

    long before = here.received(Lane.BULK);
    there.send(URGENT, 20);
    until(() -> here.received(URGENT) == 1);

    assertThat(here.received(Lane.BULK) - before).isLessThan(100);
    assertThat(there.hasEnded()).isFalse();
  }

  @Test
  void closingDeliversWhatWasSentThenTellsThePeerAndFreesThePort() throws Exception {
    Node a = nodes.start("a");
    Node b = nodes.start("b");
    b.keep(a);
    End there = a.streamTo(b);
    End here = b.streamTo(a);

    sendMixed(there, new SplittableRandom(1), 200);
    a.transport().close();

    until(here::hasEnded);
    assertThat(here.ending().detail()).endsWith("a is stopping");
    awaitAll(there, here);
    Node again = nodes.start(nodes.settings("test", "a", a.address()), a.address(), nodes.tls());
    assertThat(b.streamTo(again).stream().peer()).isEqualTo(again.member());
  }

  @Test
  void aSeedWithSeveralAddressesReachesEachFromTheNodesOwnAddress() throws Exception {
    try (var first = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.2"));
        var second =
            new ServerSocket(first.getLocalPort(), 1, InetAddress.getByName("127.0.0.3"))) {
      var own = new Address("127.0.0.4", 0);
      HostResolver.Lookup dns =
          _ -> new InetAddress[] {first.getInetAddress(), second.getInetAddress()};
      Node a = nodes.start(new Transport(nodes.settings("test", "a", own), own, nodes.tls(), dns));

      a.transport().streams().dial(new Address("seeds.test", first.getLocalPort()));

      for (ServerSocket seed : List.of(first, second)) {
        seed.setSoTimeout(30_000);
        try (var accepted = seed.accept()) {
          assertThat(accepted.getInetAddress().getHostAddress()).isEqualTo(own.host());
        }
      }
    }
  }

  private static boolean sendMixed(End end, SplittableRandom random, int frames)
      throws InterruptedException {
    for (int frame = 0; frame < frames; frame++) {
      Lane lane = Lane.values()[random.nextInt(Lane.values().length)];
      int length = 9 + random.nextInt(random.nextInt(500) == 0 ? 200_000 : 300);
      if (!becomesClear(end, lane) || !end.send(lane, length)) {
        return false;
      }
    }
    return true;
  }

  private static boolean becomesClear(End end, Lane lane) throws InterruptedException {
    var clear = new CountDownLatch(1);
    end.stream().whenClear(lane, clear::countDown);
    return clear.await(30, TimeUnit.SECONDS);
  }

  private static void awaitAll(End sender, End receiver) {
    for (Lane lane : Lane.values()) {
      until(() -> receiver.received(lane) == sender.sent(lane) || receiver.hasEnded());
      assertThat(receiver.received(lane)).isEqualTo(sender.sent(lane));
    }
  }
}
