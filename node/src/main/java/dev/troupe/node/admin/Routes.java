package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.node.inspect.Refusal;
import dev.troupe.node.inspect.Subject;
import dev.troupe.node.metrics.Meters;
import dev.troupe.node.settings.Settings;
import dev.troupe.process.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What is served at which path, and to whom. The health checks and the empty page tell no secret,
 * so they need no token; an orchestrator's probe could not keep one anyway.
 */
final class Routes implements AutoCloseable {
  private static final String API = "/api/";
  private static final Duration LIVE_WITHIN = Duration.ofSeconds(3);

  private final Subject subject;
  private final Commands commands;
  private final Token token;
  private final Token metricsToken;
  private @Nullable Prometheus prometheus;

  Routes(Settings.Admin settings, Subject subject, Commands commands) throws IOException {
    this.subject = subject;
    this.commands = commands;
    token = Token.read(settings.token());
    metricsToken = Token.read(settings.metricsToken().orElse(settings.token()));
  }

  boolean isOperator(@Nullable String authorization) {
    return token.isShownIn(authorization);
  }

  Reply reply(String method, URI uri, @Nullable String authorization) {
    String path = String.valueOf(uri.getRawPath());
    if (path.startsWith(API)) {
      require(isOperator(authorization));
      String command = path.substring(API.length());
      require(method, Commands.ORDERS.contains(command) ? "POST" : "GET");
      return commands.run(new Request(command, arguments(uri)));
    }
    require(method, "GET");
    return switch (path) {
      case "/live" -> live();
      case "/ready" -> ready();
      case "/metrics" -> {
        require(isOperator(authorization) || metricsToken.isShownIn(authorization));
        yield prometheus().scrape();
      }
      case "/" -> file("index.html", "text/html");
      case "/page.css" -> file("page.css", "text/css");
      case "/page.js", "/picture.js" -> file(path.substring(1), "text/javascript");
      default -> throw Refusal.unknown("There is no such page");
    };
  }

  @Override
  public synchronized void close() {
    if (prometheus != null) {
      prometheus.close();
    }
  }

  /** It asks nothing of other nodes: a partition must not get every node restarted. */
  private Reply live() {
    var turn = CompletableFuture.supplyAsync(() -> "live\n", subject.engine());
    return Reply.text(Reply.OK, "text/plain", Refusal.await(turn, LIVE_WITHIN, "No process runs"));
  }

  private Reply ready() {
    Subject.Phase phase = subject.phase().get();
    String word = phase.name().toLowerCase(Locale.ROOT);
    return Reply.text(phase == Subject.Phase.UP ? Reply.OK : 503, "text/plain", word + "\n");
  }

  /** Made at the first scrape, so that a node that nobody scrapes does not pay for it. */
  private synchronized Prometheus prometheus() {
    if (prometheus == null) {
      prometheus = new Prometheus(new Meters(subject));
    }
    return prometheus;
  }

  private static Reply file(String name, String type) {
    try (InputStream content = Objects.requireNonNull(Routes.class.getResourceAsStream(name))) {
      return new Reply(Reply.OK, type, Bytes.copyOf(content.readAllBytes()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Map<String, String> arguments(URI uri) {
    var arguments = new HashMap<String, String>();
    for (String pair : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&")) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2) {
        arguments.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
      }
    }
    return arguments;
  }

  private static void require(boolean authorized) {
    if (!authorized) {
      throw new Refusal(401, "The token is missing or wrong. It is in the node's 'admin.token'");
    }
  }

  private static void require(String method, String expected) {
    if (!method.equals(expected)) {
      throw new Refusal(405, "Use " + expected);
    }
  }
}
