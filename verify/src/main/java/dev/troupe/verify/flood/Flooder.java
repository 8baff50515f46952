package dev.troupe.verify.flood;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.troupe.cluster.view.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * The stranger, in a JVM of its own. Its arguments are the addresses of the cluster ports, the
 * admin ports and the chat's ports, each with commas between. It also probes, as an orchestrator
 * would. It answers each line on its input with its counts, and ends with that input.
 */
public final class Flooder {
  private static final int HELLOS_PER_SECOND = 6_000;
  private static final int HALF_REQUESTS_PER_SECOND = 1_500;
  private static final int HELD_OPEN = 5_000;
  private static final int TIMEOUT_MILLIS = 3_000;
  private static final long PROBE_GAP_NANOS = 50_000_000;

  private final AtomicLong hellos = new AtomicLong();
  private final AtomicLong halfRequests = new AtomicLong();
  private final AtomicLong probes = new AtomicLong();
  private final AtomicLong failedProbes = new AtomicLong();
  private final AtomicLong slowestProbeNanos = new AtomicLong();

  private Flooder() {}

  /** Floods until its input ends. */
  public static void main(String[] arguments) throws Exception {
    new Flooder().run(addresses(arguments[0]), addresses(arguments[1]), addresses(arguments[2]));
  }

  private void run(
      List<InetSocketAddress> nodes, List<InetSocketAddress> admins, List<InetSocketAddress> chats)
      throws Exception {
    byte[] hello = clientHello();
    byte[] half = "GET /live HT".getBytes(US_ASCII);
    Thread.Builder threads = Thread.ofPlatform().daemon();
    var deaf = new DeafStrangers();
    deaf.start(nodes, List.of(hello));
    deaf.start(admins, DeafStrangers.REQUESTS);
    deaf.start(chats, DeafStrangers.REQUESTS);
    deaf.startBehindUnreadReplies(admins);
    deaf.startBehindUnreadReplies(chats);
    IO.readln();
    IO.println("The crowds are coming");
    threads.start(() -> flood(nodes, hello, HELLOS_PER_SECOND, hellos));
    threads.start(() -> flood(admins, half, HALF_REQUESTS_PER_SECOND, halfRequests));
    threads.start(() -> probeForEver(admins));
    while (IO.readln() != null) {
      long slowest = slowestProbeNanos.get() / 1_000_000;
      IO.println(
          "%s %s %s %s %d %d"
              .formatted(
                  hellos, halfRequests, probes, failedProbes, slowest, deaf.sentBytes() >> 20));
    }
  }

  private static void flood(
      List<InetSocketAddress> ports, byte[] opening, int perSecond, AtomicLong sent) {
    Deque<Socket> held = new ArrayDeque<>();
    long began = System.nanoTime();
    for (long count = 0; ; count++) {
      LockSupport.parkNanos(began + count * 1_000_000_000 / perSecond - System.nanoTime());
      var socket = new Socket();
      held.add(socket);
      try {
        if (held.size() > HELD_OPEN) {
          held.remove().close();
        }
        socket.setSoLinger(true, 0);
        socket.connect(ports.get((int) (count % ports.size())), TIMEOUT_MILLIS);
        socket.getOutputStream().write(opening);
        sent.incrementAndGet();
      } catch (IOException _) {
        // A stranger that is turned away tries again.
      }
    }
  }

  private void probeForEver(List<InetSocketAddress> admins) {
    while (true) {
      for (InetSocketAddress admin : admins) {
        probe(admin, "/live");
        probe(admin, "/ready");
        LockSupport.parkNanos(PROBE_GAP_NANOS);
      }
    }
  }

  /** One attempt on one connection: the JDK's HTTP client would hide a failure by trying again. */
  private void probe(InetSocketAddress admin, String path) {
    long began = System.nanoTime();
    String answer;
    try (var socket = new Socket()) {
      socket.connect(admin, TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      String request = "GET " + path + " HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      answer = new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (IOException failure) {
      answer = failure.toString();
    }
    probes.incrementAndGet();
    slowestProbeNanos.accumulateAndGet(System.nanoTime() - began, Math::max);
    if (!answer.startsWith("HTTP/1.1 200")) {
      failedProbes.incrementAndGet();
      System.err.println(admin + path + ": " + answer);
    }
  }

  /** What a TLS client sends first. */
  public static byte[] clientHello() {
    try {
      SSLEngine engine = SSLContext.getDefault().createSSLEngine();
      engine.setUseClientMode(true);
      ByteBuffer records = ByteBuffer.allocate(1 << 17);
      engine.wrap(ByteBuffer.allocate(0), records);
      return Arrays.copyOf(records.array(), records.position());
    } catch (GeneralSecurityException | IOException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static List<InetSocketAddress> addresses(String list) {
    return Arrays.stream(list.split(","))
        .map(Address::parse)
        .map(address -> new InetSocketAddress(address.host(), address.port()))
        .toList();
  }
}
