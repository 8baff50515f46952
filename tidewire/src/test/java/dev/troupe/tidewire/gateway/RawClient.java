package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;

/** Speaks WebSocket on a plain socket, for what the JDK's client will not do. */
final class RawClient {
  /** The two bytes of an empty ping. */
  static final String PING = new String(new byte[] {(byte) 0x89, 0}, ISO_8859_1);

  static final String HANDSHAKE =
      """
      GET /chat HTTP/1.1\r
      Host: here\r
      Upgrade: websocket\r
      Connection: Upgrade\r
      Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r
      Sec-WebSocket-Version: 13\r
      \r
      """;
  private static final int FINAL_TEXT = 0x81;
  private static final int FINAL_PING = 0x89;
  private static final int FINAL_PONG = 0x8a;
  private static final int MASKED = 0x80;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int EIGHT_BYTE_LENGTH = 127;

  private RawClient() {}

  /** Returns once the response has begun. */
  static void connect(Socket socket, URI gateway) throws IOException {
    socket.setSoTimeout((int) PATIENCE.toMillis());
    socket.connect(new InetSocketAddress(gateway.getHost(), gateway.getPort()));
    socket.getOutputStream().write(HANDSHAKE.getBytes(UTF_8));
    assertThat(socket.getInputStream().read()).isPositive();
  }

  static void pong(Socket socket) throws IOException {
    socket.getOutputStream().write(new byte[] {(byte) FINAL_PONG, (byte) MASKED, 0, 0, 0, 0});
  }

  static void pong(Socket socket, byte[] content) throws IOException {
    send(socket, FINAL_PONG, content);
  }

  static void ping(Socket socket, byte[] content) throws IOException {
    send(socket, FINAL_PING, content);
  }

  static void send(Socket socket, byte[] text) throws IOException {
    send(socket, FINAL_TEXT, text);
  }

  private static void send(Socket socket, int kind, byte[] content) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.write(kind);
    if (content.length < TWO_BYTE_LENGTH) {
      out.write(MASKED | content.length);
    } else if (content.length <= Character.MAX_VALUE) {
      out.write(MASKED | TWO_BYTE_LENGTH);
      out.writeShort(content.length);
    } else {
      out.write(MASKED | EIGHT_BYTE_LENGTH);
      out.writeLong(content.length);
    }
    out.writeInt(0); // This mask changes nothing.
    out.write(content);
  }

  /** The JSON has single quotes. */
  static void sendJson(Socket socket, String json) throws IOException {
    send(socket, json.replace('\'', '"').getBytes(UTF_8));
  }

  static String textUpTo(Socket socket, String end) throws IOException {
    var read = new StringBuilder();
    while (read.indexOf(end) < 0) {
      read.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
    }
    return read.toString();
  }
}
