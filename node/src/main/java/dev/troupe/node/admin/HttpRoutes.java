package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.node.health.Ailment;
import dev.troupe.node.inspect.InspectedNode;
import dev.troupe.node.inspect.Refusal;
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
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is served at which path, and to whom. The health checks and the empty page tell no secret,
 * so they need no token; an orchestrator's probe could not keep one anyway.
 */
final class HttpRoutes implements AutoCloseable {
  private static final String API = "/api/";
  private static final Duration LIVE_WITHIN = Duration.ofSeconds(3);
  private static final int MOST_AT_ONCE = 64;

  private final InspectedNode subject;
  private final Commands commands;
  private final Token token;
  private final Token metricsToken;
  private final Threads threads = new Threads(MOST_AT_ONCE, "troupe-admin");
  private final Map<String, AdminReply> files = new HashMap<>();
  private CompletableFuture<?> liveTask = completedFuture(true);
  private CompletableFuture<AdminReply> liveReply = new CompletableFuture<>();
  private @Nullable Prometheus prometheus;

  HttpRoutes(Settings.Admin settings, InspectedNode subject, Commands commands) throws IOException {
    this.subject = subject;
    this.commands = commands;
    token = Token.read(settings.token());
    metricsToken = Token.read(settings.metricsToken().orElse(settings.token()));
  }

  boolean isOperator(@Nullable String authorization) {
    return token.isShownIn(authorization);
  }

  /** Never blocks, and the result never fails. For the endpoint's thread. */
  CompletableFuture<AdminReply> reply(
      String method, String target, @Nullable String authorization, String body) {
    try {
      return route(method, URI.create(target), authorization, body);
    } catch (RuntimeException failure) {
      return completedFuture(AdminReply.of(failure));
    }
  }

  private CompletableFuture<AdminReply> route(
      String method, URI uri, @Nullable String authorization, String body) {
    String path = String.valueOf(uri.getRawPath());
    if (path.startsWith(API)) {
      require(isOperator(authorization));
      String command = path.substring(API.length());
      require(method, Commands.ORDERS.contains(command) ? "POST" : "GET");
      return onAThread(
          command, () -> commands.run(new AdminRequest(command, arguments(uri, body))));
    }
    require(method, "GET");
    return switch (path) {
      case "/live" -> live();
      case "/ready" -> completedFuture(ready());
      case "/metrics" -> {
        require(isOperator(authorization) || metricsToken.isShownIn(authorization));
        yield onAThread("metrics", () -> prometheus().scrape());
      }
      case "/" -> file("index.html", "text/html");
      case "/page.css" -> file("page.css", "text/css");
      case "/page.js", "/picture.js" -> file(path.substring(1), "text/javascript");
      default -> throw Refusal.unknown("There is no such page");
    };
  }

  private CompletableFuture<AdminReply> onAThread(String command, Supplier<AdminReply> work) {
    try {
      return CompletableFuture.supplyAsync(work, threads.of(command)).exceptionally(AdminReply::of);
    } catch (RejectedExecutionException _) {
      throw Refusal.unavailable(MOST_AT_ONCE + " requests are running already. Try again later");
    }
  }

  @Override
  public synchronized void close() {
    threads.close();
    if (prometheus != null) {
      prometheus.close();
    }
  }

  /**
   * It asks nothing of other nodes: a partition must not get every node restarted. Probes that
   * overlap share one task, so however many come, they cannot fill the run queue.
   */
  private CompletableFuture<AdminReply> live() {
    if (!subject.frozen().isEmpty()) {
      return completedFuture(AdminReply.error(503, "Nothing runs in " + subject.frozen()));
    }
    if (liveTask.isDone()) {
      liveTask = CompletableFuture.runAsync(() -> {}, subject.engine());
      liveReply =
          liveTask
              .thenApply(_ -> AdminReply.text(AdminReply.OK, "text/plain", "live\n"))
              .completeOnTimeout(
                  AdminReply.error(503, "No process runs"), LIVE_WITHIN.toMillis(), MILLISECONDS);
    }
    return liveReply;
  }

  private AdminReply ready() {
    InspectedNode.Phase phase = subject.phase().get();
    String word = phase.name().toLowerCase(Locale.ROOT);
    if (subject.health().ailment() instanceof Ailment ailment) {
      word += ", with " + ailment.inWords();
    }
    boolean isWaiting = subject.obstacles().first().isPresent();
    word += isWaiting ? ", and its application is waiting" : "";
    return AdminReply.text(
        phase == InspectedNode.Phase.UP && !isWaiting ? AdminReply.OK : 503,
        "text/plain",
        word + "\n");
  }

  /** Made at the first scrape, so that a node that nobody scrapes does not pay for it. */
  private synchronized Prometheus prometheus() {
    if (prometheus == null) {
      prometheus = new Prometheus(new Meters(subject));
    }
    return prometheus;
  }

  private CompletableFuture<AdminReply> file(String name, String type) {
    return completedFuture(
        files.computeIfAbsent(name, _ -> new AdminReply(AdminReply.OK, type, read(name))));
  }

  private static Bytes read(String name) {
    try (InputStream content = Objects.requireNonNull(HttpRoutes.class.getResourceAsStream(name))) {
      return Bytes.copyOf(content.readAllBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Map<String, String> arguments(URI uri, String body) {
    var arguments = new HashMap<String, String>();
    if (!body.isEmpty()) {
      arguments.put(AdminRequest.BODY, body);
    }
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
      throw new Refusal(401, Token.REFUSAL);
    }
  }

  private static void require(String method, String expected) {
    // Netty leaves out the body of a reply to HEAD.
    if (!expected.equals(method.equals("HEAD") ? "GET" : method)) {
      throw new Refusal(405, "Use " + expected);
    }
  }
}
