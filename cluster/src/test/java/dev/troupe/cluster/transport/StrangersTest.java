package dev.troupe.cluster.transport;

import static dev.troupe.cluster.protocol.Lane.LIVE;
import static dev.troupe.cluster.transport.SocketNodes.ANY_PORT;
import static dev.troupe.cluster.transport.SocketNodes.until;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.stream.Recorder.End;
import dev.troupe.cluster.transport.SocketNodes.Node;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever does not belong is turned away with one clear line, and the node goes on. */
class StrangersTest {
  private static final Security PLAINTEXT = new Security.Plaintext();

  private final Warnings warnings = new Warnings();
  private SocketNodes nodes;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    nodes = new SocketNodes(folder);
  }

  @AfterEach
  void close() {
    warnings.close();
    nodes.close();
  }

  @Test
  void aCertificateFromAnotherAuthorityIsRefusedByTheDialer() throws IOException {
    Node a = nodes.start("a");
    a.keep(nodes.start("stranger", nodes.certificateOf("theirs")));

    assertOneLineThenServes(a, nodes.tls(), "not signed by this cluster's authority");
  }

  @Test
  void aStrangerWhoTrustsUsIsRefusedByTheListener() throws IOException {
    Node a = nodes.start("a");
    var theirs = nodes.certificateOf("theirs");
    Path ours = ((Security.MutualTls) nodes.tls()).authority();
    Files.writeString(
        theirs.authority(), Files.readString(theirs.authority()) + Files.readString(ours));
    nodes.start("stranger", theirs).keep(a);

    assertOneLineThenServes(a, nodes.tls(), "this cluster's authority");
  }

  @Test
  void aNodeOfAnotherClusterIsRefusedAndToldWhy() throws IOException {
    Node a = nodes.start("a");
    nodes.start(nodes.settings("other", "stranger", ANY_PORT), ANY_PORT, nodes.tls()).keep(a);

    assertOneLineThenServes(a, nodes.tls(), "it belongs to cluster 'other', not to 'test'");
    until(() -> warnings.of("stranger").toString().contains("cluster 'test'"));
  }

  @Test
  void aPlaintextNodeIsRefusedByOneWithTls() throws IOException {
    Node a = nodes.start("a");
    nodes.start("stranger", PLAINTEXT).keep(a);

    assertOneLineThenServes(a, nodes.tls(), "it does not speak TLS");
  }

  @Test
  void aNodeWithTlsIsRefusedByAPlaintextOne() throws IOException {
    Node a = nodes.start("a", PLAINTEXT);
    nodes.start("stranger").keep(a);

    assertOneLineThenServes(a, PLAINTEXT, "it speaks TLS, and this node is set to plaintext");
  }

  @Test
  void garbageIsLoggedOnceHoweverOftenItComes() throws IOException {
    Node secure = nodes.start("secure");
    Node plain = nodes.start("plain", PLAINTEXT);
    for (int time = 0; time < 20; time++) {
      sendAndAwaitClose(secure, "GET /" + time + " HTTP/1.1\r\n\r\n");
      sendAndAwaitClose(plain, "GET /" + time + " HTTP/1.1\r\n\r\n");
    }

    assertOneLineThenServes(secure, nodes.tls(), "it does not speak TLS");
    assertOneLineThenServes(plain, PLAINTEXT, "it does not speak Troupe's protocol");
  }

  @Test
  void aDialerThatGivesUpDuringTheHandshakeIsNotWorthALine() throws Exception {
    Node a = nodes.start("a");
    SSLEngine dialer = SSLContext.getDefault().createSSLEngine();
    dialer.setUseClientMode(true);
    try (var socket = new Socket(a.address().host(), a.address().port())) {
      socket.setSoTimeout(8_000);
      socket.getOutputStream().write(nextRecords(dialer));
      assertThat(socket.getInputStream().read()).as("the node's hello").isNotNegative();
      dialer.closeOutbound();
      socket.getOutputStream().write(nextRecords(dialer));
      socket.getInputStream().readAllBytes();
    }

    sendAndAwaitClose(a, "GET / HTTP/1.1\r\n\r\n");
    assertOneLineThenServes(a, nodes.tls(), "it does not speak TLS");
  }

  @Test
  void anOversizedRecordIsRefusedBeforeItsBody() throws IOException {
    Node a = nodes.start("a", PLAINTEXT);
    sendAndAwaitClose(a, "TROUPE\r\n\2\177\177\177\177");

    assertOneLineThenServes(a, PLAINTEXT, "impossible length");
  }

  @Test
  void aSecondNodeWithTheSameNameIsRefusedAndTheFirstKeepsItsStream() throws IOException {
    Node a = nodes.start("a");
    Node first = nodes.start("twin");
    first.keep(a);
    End end = a.streamTo(first);
    nodes.start("twin").keep(a);

    until(() -> !warnings.of("a").isEmpty());
    assertThat(warnings.of("a").getFirst())
        .contains("a node named 'twin' is already running at " + first.address());
    assertThat(a.recorder().to("twin")).containsExactly(end);
    assertThat(end.hasEnded()).isFalse();
  }

  @Test
  void aPortInUseIsAClearError() throws IOException {
    Node a = nodes.start("a");

    assertThatThrownBy(
            () -> nodes.start(nodes.settings("test", "b", a.address()), a.address(), PLAINTEXT))
        .hasMessageContaining("cannot listen on " + a.address() + ": the port is in use");
  }

  @Test
  void filesThatOtherNodesWouldRefuseFailAtStart() throws IOException {
    var one = nodes.certificateOf("one");
    var two = nodes.certificateOf("two");
    var wrongKey = new Security.MutualTls(one.authority(), one.certificate(), two.key());
    var wrongAuthority = new Security.MutualTls(two.authority(), one.certificate(), one.key());
    var swapped = new Security.MutualTls(one.authority(), one.key(), one.certificate());
    var missing = new Security.MutualTls(one.authority(), one.certificate(), Path.of("none.key"));

    assertThatThrownBy(() -> nodes.start("a", wrongKey)).hasMessageContaining("would not accept");
    assertThatThrownBy(() -> nodes.start("a", wrongAuthority))
        .hasMessageContaining("would not accept");
    assertThatThrownBy(() -> nodes.start("a", swapped)).hasMessageContaining("no certificate");
    assertThatThrownBy(() -> nodes.start("a", missing))
        .hasMessageContaining("none.key does not exist");
  }

  private static byte[] nextRecords(SSLEngine engine) throws SSLException {
    ByteBuffer records = ByteBuffer.allocate(1 << 17);
    engine.wrap(ByteBuffer.allocate(0), records);
    return Arrays.copyOf(records.array(), records.position());
  }

  private static void sendAndAwaitClose(Node node, String text) throws IOException {
    try (var socket = new Socket(node.address().host(), node.address().port())) {
      socket.setSoTimeout(8_000); // Before the deadline for handshakes.
      socket.getOutputStream().write(text.getBytes(US_ASCII));
      socket.getInputStream().readAllBytes();
    } catch (SocketException _) {
      // A reset closes it too.
    }
  }

  private void assertOneLineThenServes(Node node, Security security, String reason)
      throws IOException {
    String name = node.member().name();
    until(() -> !warnings.of(name).isEmpty());

    Node friend = nodes.start("friend", security);
    friend.transport().streams().dial(node.address());
    friend.streamTo(node).send(LIVE, 100);
    until(() -> node.streamTo(friend).received(LIVE) == 1);

    assertThat(warnings.of(name)).singleElement().asString().contains(reason);
    assertThat(node.recorder().to("stranger")).isEmpty();
  }
}
