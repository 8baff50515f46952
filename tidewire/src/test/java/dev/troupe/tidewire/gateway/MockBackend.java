package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A webhook's other end, written from the manual. It keeps what it has answered with 200. */
final class MockBackend implements AutoCloseable {
  static final String SECRET = "w".repeat(32);

  /** The body is JSON with single quotes. */
  record Answer(int status, String body) {}

  volatile Function<JsonNode, Answer> answers = _ -> new Answer(200, "{'allow':true}");

  private final Queue<JsonNode> taken = new ConcurrentLinkedQueue<>();
  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 2048);

  MockBackend() throws IOException {
    server.createContext("/chat", this::serve);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  URI uri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/chat");
  }

  List<JsonNode> taken(String type) {
    return taken.stream().filter(it -> Talker.type(it).equals(type)).toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      JsonNode event = JsonMapper.shared().readTree(body);
      Answer answer =
          isSigned(exchange.getRequestHeaders().getFirst("Tidewire-Signature"), body)
              ? answers.apply(event)
              : new Answer(401, "{}");
      if (answer.status() == 200) {
        taken.add(event);
      }
      byte[] bytes = answer.body().replace('\'', '"').getBytes(UTF_8);
      exchange.sendResponseHeaders(answer.status(), bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private static boolean isSigned(String header, String body) {
    String seconds = header.substring("t=".length(), header.indexOf(','));
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(SECRET.getBytes(UTF_8), "HmacSHA256"));
      return header.endsWith(
          ",sha256="
              + HexFormat.of().formatHex(mac.doFinal((seconds + "." + body).getBytes(UTF_8))));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
