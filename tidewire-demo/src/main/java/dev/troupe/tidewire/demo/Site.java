package dev.troupe.tidewire.demo;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.troupe.tidewire.gateway.Tokens;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves the page, which must outlive any node, and stands in for a login service.
 *
 * <p>Other sites must get nothing from it through the visitor's browser. So whatever acts is a POST
 * whose {@code Origin} is this site; the {@code Host} must be loopback, since a hostile name can be
 * made to resolve here; and the page cannot be framed.
 */
final class Site implements AutoCloseable {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Pattern LOOPBACK = Pattern.compile("(127\\.0\\.0\\.1|localhost)(:\\d+)?");
  private static final Pattern FILE = Pattern.compile("/(?:client/)?[a-z-]+\\.(html|css|js|svg)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
  private static final String POLICY =
      "default-src 'self'; connect-src 'self' ws://127.0.0.1:*; frame-ancestors 'none'";
  private static final int MAX_BODY_BYTES = 4096;

  private record Reply(int status, String type, byte[] body) {
    static Reply json(Object value) {
      return new Reply(200, "application/json", JSON.writeValueAsBytes(value));
    }

    static Reply error(int status, String why) {
      return new Reply(status, "application/json", JSON.writeValueAsBytes(Map.of("error", why)));
    }
  }

  private final HttpServer server;
  private final Fleet fleet;
  private final Tokens tokens;
  private final List<String> rooms;

  Site(int port, Fleet fleet, Tokens tokens, List<String> rooms) {
    this.fleet = fleet;
    this.tokens = tokens;
    this.rooms = rooms;
    try {
      server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0, "/", this::handle);
    } catch (IOException failure) {
      throw new IllegalStateException("Cannot use port " + port + ": " + failure.getMessage());
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  URI uri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply = reply(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.type() + "; charset=utf-8");
      headers.set("Content-Security-Policy", POLICY);
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(reply.status(), reply.body().length);
      exchange.getResponseBody().write(reply.body());
    }
  }

  private Reply reply(HttpExchange exchange) throws IOException {
    String host = String.valueOf(exchange.getRequestHeaders().getFirst("Host"));
    String path = exchange.getRequestURI().getRawPath();
    if (!LOOPBACK.matcher(host).matches()) {
      return Reply.error(403, "Open " + uri());
    }
    if (!exchange.getRequestMethod().equals("POST")) {
      return get(path.equals("/") ? "/index.html" : path);
    }
    if (!("http://" + host).equals(exchange.getRequestHeaders().getFirst("Origin"))) {
      return Reply.error(403, "Only the demo's own page may do that");
    }
    try {
      return post(path, JSON.readTree(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES)));
    } catch (JacksonException _) {
      return Reply.error(400, "The body must be a short JSON object");
    } catch (IllegalArgumentException mistake) {
      return Reply.error(400, String.valueOf(mistake.getMessage()));
    }
  }

  private Reply get(String path) throws IOException {
    if (path.equals("/api/cluster")) {
      return Reply.json(Map.of("nodes", fleet.nodes().stream().map(NodeProcess::picture).toList()));
    }
    var file = FILE.matcher(path);
    String resource = path.equals("/picture.js") ? "/dev/troupe/node/admin" + path : "page" + path;
    try (InputStream content = file.matches() ? Site.class.getResourceAsStream(resource) : null) {
      return content == null
          ? Reply.error(404, "No such page")
          : new Reply(200, TYPES.getOrDefault(file.group(1), ""), content.readAllBytes());
    }
  }

  private Reply post(String path, JsonNode body) {
    return switch (path) {
      case "/api/ticket" -> ticket(tokens.sign(body.path("user").asString(), Duration.ofDays(1)));
      case "/api/kill" -> act(body, NodeProcess::kill);
      case "/api/start" -> act(body, NodeProcess::start);
      default -> Reply.error(404, "No such action");
    };
  }

  private Reply ticket(String token) {
    return fleet
        .nodeForClient()
        .map(node -> Reply.json(Map.of("url", node.gateway(), "token", token, "rooms", rooms)))
        .orElseGet(() -> Reply.error(503, "No node is ready"));
  }

  private Reply act(JsonNode body, Consumer<NodeProcess> action) {
    String name = body.path("node").asString();
    action.accept(fleet.node(name).orElseThrow(() -> new IllegalArgumentException("No such node")));
    return Reply.json(Map.of());
  }
}
