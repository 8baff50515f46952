package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** W1883, W1884. A client's link is slow, but its bytes keep moving. */
@SuppressWarnings("NullAway.Init")
class SlowLinkTest {
  private static final Duration AGES = Duration.ofHours(1);
  private static final int TEXT = 0x81;
  private static final int PING = 0x89;
  private static final int CLOSE = 0x88;

  @TempDir Path folder;

  private final Socket socket = new Socket();
  private LoneServer server;

  @AfterEach
  void stop() throws IOException {
    socket.close();
    server.close();
  }

  @Test
  void aMemberPostsWhileItCatchesUp() throws Exception {
    start(AGES, AGES);
    fill(200, "x".repeat(4000));
    signIn("'positions':{}");
    readUntil("\"author\"");

    send("{'type':'post','id':7,'room':'hall','text':'back'}");

    List<String> heard = readUntil("\"id\":7");
    assertThat(heard.getLast()).contains("accepted");
    assertThat(heard).noneMatch(it -> it.contains("\"live\""));
    assertThat(readUntil("\"back\"").getLast()).contains("\"post\"");
  }

  @Test
  void aLongMessageComesInPiecesThatSplitNoCharacter() throws Exception {
    start(AGES, AGES);
    String text = "語😀".repeat(500);
    fill(10, text);
    signIn("'pieces':true");
    readUntil("\"live\"");

    send("{'type':'history','id':7,'room':'hall'}");

    List<String> pieces = readUntil("=");
    assertThat(pieces).hasSizeGreaterThan(4).allMatch(it -> it.getBytes(UTF_8).length <= 8193);
    assertThat(pieces.subList(0, pieces.size() - 1)).allMatch(it -> it.startsWith("+"));
    String whole = String.join("", pieces.stream().map(it -> it.substring(1)).toList());
    assertThat(JsonMapper.shared().readTree(whole).path("posts").findValuesAsString("text"))
        .hasSize(10)
        .containsOnly(text);
  }

  @Test
  void aSignInThatIsStillArrivingOutlastsTheDeadlinesAndIsAcknowledged() throws Exception {
    start(Duration.ofSeconds(2), Duration.ofSeconds(4));
    connect();
    byte[] signIn = signInWith("'padding':'" + "x".repeat(50_000) + "'").getBytes(UTF_8);
    var out = socket.getOutputStream();
    out.write(
        new byte[] {
          (byte) TEXT, (byte) 0xfe, (byte) (signIn.length >> 8), (byte) signIn.length, 0, 0, 0, 0
        });

    for (int at = 0; at < signIn.length; at += 1000) {
      out.write(signIn, at, Math.min(1000, signIn.length - at));
      Thread.sleep(100); // The link's pace.
    }

    assertThat(readUntil("signed_in").getFirst()).contains("receiving");
  }

  /** W1855. */
  @Test
  void aStrangerCannotStayByTrickling() throws Exception {
    start(Duration.ofMillis(200), AGES);
    for (int round = 0; round < 3; round++) { // A cold server would miss the first deadline.
      try (var earlier = new Socket()) {
        RawClient.connect(earlier, server.uri());
        RawClient.pong(earlier);
      }
    }
    socket.setTcpNoDelay(true);
    connect();
    var in = socket.getInputStream();
    var heard = new StringBuilder();

    for (int step = 0; step < 600 && heard.indexOf("not_signed_in") < 0; step++) {
      for (int pong = 0; pong < 25; pong++) {
        RawClient.pong(socket, new byte[125]);
      }
      Thread.sleep(20); // The link's pace.
      heard.append(new String(in.readNBytes(in.available()), UTF_8));
    }

    assertThat(heard).contains("not_signed_in");
  }

  private void start(Duration signInWithin, Duration maxSilence) throws IOException {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var limits = new Limits(100_000, signInWithin, maxSilence, AGES, 1 << 20, Long.MAX_VALUE);
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    server =
        new LoneServer(
            Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, limits), tokens);
    server.server().node().awaitReady(PATIENCE);
  }

  private void fill(int posts, String text) {
    try (Talker poster = server.signIn("ada", "hall")) {
      IntStream.range(0, posts).forEach(_ -> poster.say("hall", text));
    }
  }

  private void connect() throws IOException {
    socket.setReceiveBufferSize(4096);
    RawClient.connect(socket, server.uri());
    for (var head = new StringBuilder(); head.indexOf("\r\n\r\n") < 0; ) {
      head.append((char) socket.getInputStream().read());
    }
  }

  private void signIn(String fields) throws IOException {
    connect();
    send(signInWith(fields));
  }

  private String signInWith(String fields) {
    String token = server.tokens().sign("ada", Talker.TOKEN_LIFE);
    return "{'type':'sign_in','token':'%s',%s}".formatted(token, fields).replace('\'', '"');
  }

  private void send(String quoted) throws IOException {
    RawClient.send(socket, quoted.replace('\'', '"').getBytes(UTF_8));
  }

  /** The messages up to the first that has this text. It reads some 200 a second. */
  private List<String> readUntil(String wanted) throws IOException, InterruptedException {
    var in = new DataInputStream(socket.getInputStream());
    var heard = new ArrayList<String>();
    var deadline = Instant.now().plus(PATIENCE);
    while (heard.isEmpty() || !heard.getLast().contains(wanted)) {
      assertThat(Instant.now()).as("waiting for " + wanted).isBefore(deadline);
      int kind = in.readUnsignedByte();
      int length = in.readUnsignedByte();
      byte[] content = in.readNBytes(length == 126 ? in.readUnsignedShort() : length);
      assertThat(kind).as(new String(content, UTF_8)).isNotEqualTo(CLOSE);
      if (kind == PING) {
        RawClient.pong(socket, content);
      } else {
        heard.add(new String(content, UTF_8));
        Thread.sleep(5);
      }
    }
    return heard;
  }
}
