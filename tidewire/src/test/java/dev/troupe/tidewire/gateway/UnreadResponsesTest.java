package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W7. A stranger without a token sends HTTP requests one after the other, and reads no response.
 * The node keeps a response for each that it takes, so it must soon stop taking them. The stranger
 * has longer than the usual 10 s here, so that a slow machine gives the same result.
 */
class UnreadResponsesTest {
  /** Far more than the kernel's buffers hold. The responses to it take about 150 MB. */
  private static final long TOO_MANY_BYTES = 16 << 20;

  private static final Limits LIMITS =
      new Limits(50, PATIENCE, PATIENCE, Duration.ofSeconds(10), 1 << 20, 64 << 20);

  @TempDir Path folder;

  @Test
  void aStrangerCannotFillTheHeapWithRefusalsOfRequestsThatHaveABody() throws Exception {
    flood("GET / HTTP/1.1\r\nContent-Length:1\r\n\r\nx");
  }

  @Test
  void norWithAnswersToRequestsThatExpectAnInvitation() throws Exception {
    flood(
        "GET / HTTP/1.1\r\nExpect:100-continue\r\nTransfer-Encoding:chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n");
  }

  /** The control. */
  @Test
  void norWithAnswersToRequestsThatHaveNone() throws Exception {
    flood("GET / HTTP/1.1\r\nContent-Length:0\r\n\r\n");
  }

  private void flood(String request) throws Exception {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    var taken = new AtomicLong();
    byte[] requests = request.repeat(1000).getBytes(US_ASCII);
    try (var server = Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, LIMITS);
        var socket = new Socket()) {
      socket.setReceiveBufferSize(4096);
      socket.setSendBufferSize(1 << 16);
      socket.connect(new InetSocketAddress("127.0.0.1", server.gateway().uri().getPort()));
      Thread.ofPlatform().daemon().start(() -> send(socket, requests, taken)).join(40_000);
    }

    assertThat(taken.get()).as("bytes taken from one stranger").isLessThan(TOO_MANY_BYTES);
  }

  private static void send(Socket socket, byte[] requests, AtomicLong taken) {
    try {
      while (taken.get() < TOO_MANY_BYTES) {
        socket.getOutputStream().write(requests);
        taken.addAndGet(requests.length);
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }
}
