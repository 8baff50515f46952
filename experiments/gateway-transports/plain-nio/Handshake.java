package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The answer to the one HTTP request that a connection may make.
 *
 * @param upgrades whether frames follow. Otherwise the connection ends with the response.
 */
record Handshake(Frame response, boolean upgrades) {
  /** RFC 6455 has a server prove with this that it speaks WebSocket. */
  private static final String GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  private static final String LINE_END = "\r\n";
  private static final String BLANK_LINE = LINE_END + LINE_END;
  private static final String BAD_REQUEST = "400 Bad Request";

  /** Takes the request from {@code in}, or returns null and takes nothing if some is missing. */
  static @Nullable Handshake read(ByteBuffer in, BooleanSupplier isReady) {
    byte[] bytes = new byte[Math.min(in.remaining(), Limits.MAX_MESSAGE_BYTES)];
    in.get(in.position(), bytes);
    String text = new String(bytes, ISO_8859_1);
    int end = text.indexOf(BLANK_LINE);
    if (end < 0) {
      return bytes.length < Limits.MAX_MESSAGE_BYTES
          ? null
          : plain(BAD_REQUEST, "The headers are too long.");
    }
    in.position(in.position() + end + BLANK_LINE.length());
    return answer(text.substring(0, end).lines().toArray(String[]::new), isReady);
  }

  private static Handshake answer(String[] lines, BooleanSupplier isReady) {
    String[] words = lines.length == 0 ? lines : lines[0].split(" ");
    if (words.length != 3 || !words[2].startsWith("HTTP/1.")) {
      return plain(BAD_REQUEST, "That is not HTTP.");
    }
    int query = words[1].indexOf('?');
    return switch (query < 0 ? words[1] : words[1].substring(0, query)) {
      case Gateway.PATH -> upgrade(words[0], headers(lines));
      case "/ready" ->
          isReady.getAsBoolean()
              ? plain("200 OK", "Ready.")
              : plain("503 Service Unavailable", "Not ready, or full.");
      default -> plain("404 Not Found", "Open a WebSocket to " + Gateway.PATH);
    };
  }

  /** By their names in lower case. */
  private static Map<String, String> headers(String[] lines) {
    Map<String, String> headers = new HashMap<>();
    for (int i = 1; i < lines.length; i++) {
      int colon = lines[i].indexOf(':');
      if (colon > 0) {
        headers.merge(
            lines[i].substring(0, colon).toLowerCase(Locale.ROOT),
            lines[i].substring(colon + 1).strip(),
            (one, other) -> one + "," + other);
      }
    }
    return headers;
  }

  /** Any origin may connect: it is the token that signs in, and no browser adds that by itself. */
  private static Handshake upgrade(String method, Map<String, String> headers) {
    String key = headers.get("sec-websocket-key");
    if (key == null
        || !method.equals("GET")
        || !"websocket".equalsIgnoreCase(headers.get("upgrade"))
        || !headers.getOrDefault("connection", "").toLowerCase(Locale.ROOT).contains("upgrade")) {
      return plain(BAD_REQUEST, "This path takes only WebSockets.");
    }
    return new Handshake(
        join(
            "HTTP/1.1 101 Switching Protocols",
            "Upgrade: websocket",
            "Connection: Upgrade",
            "Sec-WebSocket-Accept: " + proof(key) + BLANK_LINE),
        true);
  }

  private static String proof(String key) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-1").digest((key + GUID).getBytes(ISO_8859_1));
      return Base64.getEncoder().encodeToString(hash);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException("Every JDK has SHA-1", impossible);
    }
  }

  private static Handshake plain(String status, String text) {
    return new Handshake(
        join(
            "HTTP/1.1 " + status,
            "Content-Type: text/plain",
            "Connection: close",
            "Content-Length: " + (text.length() + 1) + BLANK_LINE + text + "\n"),
        false);
  }

  private static Frame join(String... lines) {
    return new Frame(String.join(LINE_END, lines).getBytes(ISO_8859_1));
  }
}
