package dev.troupe.cluster.transport;

import static dev.troupe.cluster.protocol.Lane.LIVE;
import static dev.troupe.cluster.transport.SocketNodes.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.transport.SocketNodes.Node;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import javax.management.ObjectName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stranger repeats one TLS hello, faster than a node can answer it. */
class HandshakeFloodTest {
  private static final int HELLOS = 6_000;
  private static final int HELD_OPEN = 800;

  /** More than the strangers that a node lets wait, whatever its limit on files. */
  private static final int FEW = 600;

  private final Deque<Socket> held = new ArrayDeque<>();
  private SocketNodes nodes;
  private Node node;
  private byte[] hello;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    nodes = new SocketNodes(folder);
    node = nodes.start("a");
    SSLEngine stranger = SSLContext.getDefault().createSSLEngine();
    stranger.setUseClientMode(true);
    ByteBuffer records = ByteBuffer.allocate(1 << 17);
    stranger.wrap(ByteBuffer.allocate(0), records);
    hello = Arrays.copyOf(records.array(), records.position());
  }

  @AfterEach
  void close() throws IOException {
    for (Socket socket : held) {
      socket.close();
    }
    nodes.close();
  }

  @Test
  void fewHandshakesAreKeptAndANodeGetsInMeanwhile() throws Exception {
    Node friend = nodes.start("friend");
    for (int sent = 0; sent < HELLOS; sent++) {
      sayHello();
    }
    assertThat(handshakesInMemory()).isLessThan(FEW);

    friend.transport().streams().dial(node.address());
    for (int sent = 0; !friend.recorder().hasOpenStreamTo("a"); sent++) {
      assertThat(sent).as("hellos while one attempt is under way").isLessThan(10 * HELLOS);
      sayHello();
    }
    friend.streamTo(node).send(LIVE, 100);
    until(() -> node.streamTo(friend).received(LIVE) == 1);
  }

  @Test
  void aStrangerCannotPileUpBytesBehindAHandshakeThatWaits() throws Exception {
    for (int sent = 0; sent < HELD_OPEN; sent++) {
      sayHello();
    }
    var out = held.getLast().getOutputStream();

    assertThatThrownBy(
            () -> {
              for (int megabytes = 0; megabytes < 16; megabytes++) {
                out.write(new byte[1 << 20]);
              }
            })
        .isInstanceOf(IOException.class);
  }

  private void sayHello() throws IOException {
    var socket = new Socket(node.address().host(), node.address().port());
    held.add(socket);
    socket.setSoLinger(true, 0);
    try {
      socket.getOutputStream().write(hello);
    } catch (IOException _) {
      // It has been turned away already.
    }
    if (held.size() > HELD_OPEN) {
      held.remove().close();
    }
  }

  private static long handshakesInMemory() throws Exception {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    return histogram
        .lines()
        .map(line -> line.strip().split("\\s+"))
        .filter(words -> words.length > 3 && words[3].equals("sun.security.ssl.SSLEngineImpl"))
        .mapToLong(words -> Long.parseLong(words[1]))
        .findAny()
        .orElseThrow();
  }
}
