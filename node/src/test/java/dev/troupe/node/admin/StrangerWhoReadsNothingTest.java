package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** D1: no bytes on the admin port harm a node, also if their sender reads no reply. */
@SuppressWarnings("NullAway.Init")
class StrangerWhoReadsNothingTest {
  private static final int MIB = 1 << 20;

  /** Netty answers these two by itself, with 413 and 417. */
  private static final String TOO_LARGE =
      "GET / HTTP/1.1\r\nContent-Length: 4097\r\n\r\n" + "x".repeat(4097);

  private static final String ODD = "GET / HTTP/1.1\r\nExpect: x\r\n\r\n";

  @TempDir Path folder;
  private Node node;
  private URI url;

  @BeforeEach
  void start() throws IOException {
    Path token = Files.writeString(folder.resolve("token"), "a".repeat(32));
    node =
        Node.builder()
            .dataFolder(folder.resolve("data"))
            .set("admin.token", token.toString())
            .start()
            .awaitReady(Duration.ofMinutes(1));
    url = URI.create(Files.readString(folder.resolve("data").resolve(Endpoint.URL_FILE)).strip());
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  @KnownBug("D1")
  void oneConnectionWithoutATokenHoldsLittleMemory() throws Exception {
    long before = liveHeap();
    try (var socket = new Socket()) {
      socket.setReceiveBufferSize(1024);
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
      Thread sender =
          Thread.ofPlatform()
              .daemon()
              .start(
                  () -> {
                    // The replies to the first fill the socket. Those to the rest wait behind them.
                    send(socket, TOO_LARGE.repeat(100), 600);
                    send(socket, ODD.repeat(10_000), 100);
                  });
      sender.join(Duration.ofSeconds(7));

      assertThat((liveHeap() - before) / MIB).as("MiB of heap for one stranger").isLessThan(20);
    }
  }

  @Test
  @KnownBug("D1")
  void strangersCannotFillTheLog() throws Exception {
    var log = (Logger) LoggerFactory.getLogger(Endpoint.class);
    var lines = new ListAppender<ILoggingEvent>();
    lines.start();
    log.addAppender(lines);
    try {
      for (int i = 0; i < 200; i++) {
        try (var socket = new Socket(url.getHost(), url.getPort())) {
          socket.setSoTimeout(15_000);
          send(socket, "GET /ready HTTP/1.1\r\n\r\n".repeat(300), 1);
          socket.getInputStream().readAllBytes();
        } catch (IOException _) {
          // It may be reset.
        }
      }
    } finally {
      log.detachAppender(lines);
    }

    assertThat(
            lines.list.stream().filter(line -> line.getLevel().toString().equals("ERROR")).count())
        .as("errors, each with a stack trace, after 200 connections")
        .isLessThan(10);
  }

  private static void send(Socket socket, String text, int times) {
    byte[] bytes = text.getBytes(UTF_8);
    try {
      for (int i = 0; i < times; i++) {
        socket.getOutputStream().write(bytes);
      }
    } catch (IOException _) {
      // The node may drop a stranger at any time.
    }
  }

  private static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
