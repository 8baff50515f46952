package dev.troupe.node.admin;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.troupe.cluster.view.Address;
import dev.troupe.node.inspect.Subject;
import dev.troupe.node.settings.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server of one node. */
public final class Endpoint implements AutoCloseable {
  /** The file in the data folder that holds the URL while the node runs. */
  public static final String URL_FILE = "admin-url";

  private static final Logger LOG = LoggerFactory.getLogger(Endpoint.class);
  private static final int MOST_AT_ONCE = 64;
  private static final int SECONDS_FOR_A_STRANGER = 10;

  /** Completes when the request has shown the token, or is over. */
  private static final ScopedValue<CompletableFuture<Boolean>> TRUSTED = ScopedValue.newInstance();

  private final ExecutorService threads = Threads.upTo(MOST_AT_ONCE, "troupe-admin");
  private final Routes routes;
  private final HttpServer server;
  private final Path urlFile;

  /** Starts serving. */
  public Endpoint(Settings.Admin settings, Subject subject, Commands commands, Path urlFile)
      throws IOException {
    this.urlFile = urlFile;
    routes = new Routes(settings, subject, commands);
    Address address = settings.address();
    try {
      server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
    } catch (IOException failure) {
      throw new IOException(
          "cannot listen on %s (%s); change 'admin.address'"
              .formatted(address, failure.getMessage()),
          failure);
    }
    server.createContext("/", this::handle);
    server.setExecutor(exchange -> threads.execute(() -> runGuarded(exchange)));
    server.start();
  }

  /** Says where it is, in the log and in the data folder. */
  public void announce() throws IOException {
    InetAddress bound = server.getAddress().getAddress();
    InetAddress host = bound.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : bound;
    String literal = host.getHostAddress();
    String url =
        "http://%s:%d/"
            .formatted(
                literal.contains(":") ? "[" + literal + "]" : literal,
                server.getAddress().getPort());
    Files.writeString(urlFile, url + "\n");
    LOG.info("The admin endpoint is at {}", url);
    if (!bound.isLoopbackAddress()) {
      LOG.warn(
          "The admin endpoint listens beyond loopback, on {}, and its tokens travel unencrypted",
          server.getAddress());
    }
  }

  @Override
  public void close() throws IOException {
    server.stop(0);
    threads.shutdownNow();
    routes.close();
    Files.deleteIfExists(urlFile);
  }

  /** The server reads a request on one of our threads, for as long as its client likes. */
  private static void runGuarded(Runnable exchange) {
    Thread thread = Thread.currentThread();
    var trusted = new CompletableFuture<Boolean>();
    trusted
        .completeOnTimeout(false, SECONDS_FOR_A_STRANGER, TimeUnit.SECONDS)
        .thenAccept(
            inTime -> {
              if (!inTime) {
                thread.interrupt();
              }
            });
    try {
      ScopedValue.where(TRUSTED, trusted).run(exchange);
    } finally {
      trusted.complete(true);
    }
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String authorization = exchange.getRequestHeaders().getFirst("Authorization");
      if (routes.isOperator(authorization)) {
        TRUSTED.get().complete(true);
      }
      URI uri = exchange.getRequestURI();
      Reply reply =
          Reply.attempt(() -> routes.reply(exchange.getRequestMethod(), uri, authorization));
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.type() + "; charset=utf-8");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      if (reply.status() == 401) {
        headers.set("WWW-Authenticate", "Bearer");
      }
      exchange.sendResponseHeaders(reply.status(), reply.body().length());
      exchange.getResponseBody().write(reply.body().toArray());
    }
  }
}
