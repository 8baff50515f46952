package dev.troupe.verify.fuzz;

import static dev.troupe.cluster.simulation.Violation.check;
import static dev.troupe.verify.fuzz.Client.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.troupe.node.Node;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Server;
import dev.troupe.tidewire.gateway.Tokens;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The chat's port on a real node. */
final class ChatPort implements Port {
  /** The input is all that the client sends. */
  private static final int RAW = 0;

  /** The input follows the upgrade to a WebSocket. */
  private static final int FRAMES = 1;

  /** The input follows signing in. */
  private static final int SIGNED_IN_FRAMES = 2;

  /** Each line of the input is a message of a client that has signed in. */
  private static final int MESSAGES = 3;

  /** The input is a token's header and claims, on two lines. It gets a valid signature. */
  private static final int TOKEN = 4;

  private static final int TEXT = 0x81;
  private static final int PING = 0x89;
  private static final int CLOSE = 0x88;
  private static final String SECRET = "a secret of thirty-two characters";
  private static final String LAST_ID = "7355608123";

  /** The answer to the last request, or the reason in a close frame. */
  private static final String[] ENDS = {LAST_ID, "too_big", "bad_frame", "flood", "session_lost"};

  /** Nothing follows these, and waiting for the node to close could take two seconds. */
  private static final String[] FAREWELLS = {
    "too_big", "bad_frame", "flood", "not_text", "bad_token"
  };

  private static final byte[] UPGRADE =
      bytes(
          """
          GET /chat HTTP/1.1\r
          Host: node\r
          Upgrade: websocket\r
          Connection: Upgrade\r
          Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r
          Sec-WebSocket-Version: 13\r
          \r
          """);

  private static final String CONVERSATION =
      """
      {"type":"join","id":1,"room":"hall"}
      {"type":"post","id":2,"room":"hall","text":"h\\u00e9llo \\ud83d\\ude00"}
      {"type":"members","id":3,"room":"hall"}
      {"type":"watch","user":"ada","other":[1.5e3,null,{"a":true}]}
      {"type":"unwatch","user":"ada"}
      {"type":"leave","id":4,"room":"hall"}""";

  private final Tokens tokens;
  private final Server server;
  private long users;

  ChatPort(Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), SECRET));
    server =
        Server.start(
            Node.builder().unsafeSingleCopy().dataFolder(folder.resolve("data")),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT);
    server.node().awaitReady(Duration.ofMinutes(1));
  }

  @Override
  public List<byte[]> seeds() {
    var frames = new ByteArrayOutputStream();
    frames.writeBytes(frame(0x01, "{\"type\":\"join\","));
    frames.writeBytes(frame(PING, "ping"));
    frames.writeBytes(frame(0x80, "\"id\":1,\"room\":\"hall\"}"));
    frames.writeBytes(frame(CLOSE, "\3\350bye"));
    return List.of(
        Port.input(RAW, UPGRADE),
        Port.input(RAW, bytes("GET /ready?a=b HTTP/1.1\r\nContent-Length: 0\r\n\r\n")),
        Port.input(FRAMES, frame(TEXT, signIn("eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiJhIn0.c2ln"))),
        Port.input(FRAMES, frames.toByteArray()),
        Port.input(SIGNED_IN_FRAMES, frames.toByteArray()),
        Port.input(MESSAGES, bytes(CONVERSATION)),
        Port.input(
            TOKEN,
            bytes("{\"alg\":\"HS256\",\"typ\":\"JWT\"}\n{\"sub\":\"ada\",\"exp\":99999999999}")));
  }

  @Override
  public void feed(int mode, byte[] bytes) throws IOException {
    String text = new String(bytes, ISO_8859_1);
    try (Client client = mode >= FRAMES && mode <= TOKEN ? upgraded() : connect()) {
      switch (mode) {
        case SIGNED_IN_FRAMES -> signIn(client).send(bytes);
        case MESSAGES -> converse(signIn(client), text);
        case TOKEN -> client.send(frame(TEXT, signIn(signed(text))));
        default -> client.send(bytes);
      }
      String heard = client.finish(FAREWELLS);
      check(mode > FRAMES && mode <= TOKEN || !heard.contains("\"signed_in\""), "a stranger is in");
      check(!heard.contains("\3\363session_lost"), "a session has died: %s", heard);
    }
  }

  @Override
  public void checkHealth() throws IOException {
    try (Client client = signIn(upgraded())) {
      String room = ",\"room\":\"healthy " + users + "\"";
      client.send(frame(TEXT, "{\"type\":\"join\",\"id\":1" + room + "}")).awaitAny("\"live\"");
      client.send(frame(TEXT, "{\"type\":\"post\",\"id\":2,\"text\":\"echo\"" + room + "}"));
      check(client.awaitAny("\"echo\""), "a post has not come back");
    }
  }

  @Override
  public void close() {
    server.close();
  }

  /** A last request tells when the session has handled all the others. */
  private static void converse(Client client, String lines) throws IOException {
    for (String line : lines.split("\n", -1)) {
      client.send(frame(TEXT, line));
    }
    client.send(frame(TEXT, "{\"type\":\"members\",\"room\":\"hall\",\"id\":" + LAST_ID + "}"));
    client.awaitAny(ENDS);
  }

  private Client connect() throws IOException {
    return new Client(server.gateway().uri().getHost(), server.gateway().uri().getPort());
  }

  private Client upgraded() throws IOException {
    Client client = connect().send(UPGRADE);
    check(client.awaitAny("\r\n\r\n"), "the upgrade was refused");
    return client;
  }

  private Client signIn(Client client) throws IOException {
    client.send(frame(TEXT, signIn(tokens.sign("user " + ++users, Duration.ofHours(1)))));
    check(client.awaitAny("signed_in"), "a valid token was refused");
    return client;
  }

  private static String signIn(String token) {
    return "{\"type\":\"sign_in\",\"token\":\"" + token + "\"}";
  }

  private static String signed(String lines) {
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    String[] parts = (lines + "\n").split("\n", 3);
    String content =
        base64.encodeToString(bytes(parts[0])) + "." + base64.encodeToString(bytes(parts[1]));
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(bytes(SECRET), "HmacSHA256"));
      return content + "." + base64.encodeToString(mac.doFinal(bytes(content)));
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** A client's frame, with a mask of zeroes. Its length must be in the shortest form. */
  private static byte[] frame(int opening, String payload) {
    int length = Math.min(payload.length(), 0xFFFF);
    ByteBuffer frame = ByteBuffer.allocate((length < 126 ? 6 : 8) + length).put((byte) opening);
    if (length < 126) {
      frame.put((byte) (0x80 | length));
    } else {
      frame.put((byte) (0x80 | 126)).putShort((short) length);
    }
    return frame.putInt(0).put(bytes(payload), 0, length).array();
  }
}
