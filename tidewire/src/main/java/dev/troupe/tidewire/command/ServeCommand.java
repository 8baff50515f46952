package dev.troupe.tidewire.command;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.Node;
import dev.troupe.node.StandardStreams;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Server;
import dev.troupe.tidewire.gateway.ServerApi;
import java.net.InetSocketAddress;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "serve",
    description = "Runs one node of the chat, and prints its URL once it is ready for clients.")
final class ServeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ServeCommand.class);
  private static final int NODE_FAILED = 70;
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration TO_STOP = Duration.ofMinutes(3);

  @Mixin final Console console = new Console();
  @Mixin final TokenOptions tokens = new TokenOptions();
  @Mixin final WebhookOptions webhooks = new WebhookOptions();

  @Parameters(paramLabel = "FILE", description = "The node's settings, from 'bin/troupe init'.")
  Path settings = Path.of("");

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where clients connect. Default: ${DEFAULT-VALUE}.")
  String listen = "127.0.0.1:8080";

  @Option(
      names = "--frames-per-second",
      paramLabel = "N",
      description = "How fast one connection may send. Default: ${DEFAULT-VALUE}.")
  int framesPerSecond = Limits.DEFAULT.framesPerSecond();

  @Option(
      names = "--api",
      paramLabel = "HOST:PORT",
      description = "Where your own servers reach the server API. Default: it is not served.")
  @Nullable String api;

  @Option(
      names = "--api-key",
      paramLabel = "FILE",
      description = "The key that the server API demands. Default: ${DEFAULT-VALUE}.")
  Path apiKey = Path.of("tidewire.api-key");

  @Option(
      names = "--keep-posts",
      paramLabel = "SECONDS",
      description =
          "How long posts stay on disk, within the setting log-disk-mb. With 0 on all nodes they are only in memory, and can be lost. Default: an hour, or what the cluster has had if that is longer.")
  @Nullable Long keepPostsSeconds;

  @Option(
      names = "--hooks",
      paramLabel = "JAR",
      description = "A jar that provides Hooks as a service: who may do what, and storage.")
  @Nullable Path hooksJar;

  @Override
  public Integer call() throws InterruptedException, MalformedURLException {
    if (keepPostsSeconds != null && keepPostsSeconds < 0) {
      throw new IllegalArgumentException("--keep-posts takes 0 or more seconds");
    }
    StandardStreams.neverBlock();
    Duration keepPosts = keepPostsSeconds == null ? null : Duration.ofSeconds(keepPostsSeconds);
    Hooks hooks = hooks();
    Server server =
        Server.start(
            Node.fromFile(settings),
            tokens.tokens(),
            socket(listen),
            Limits.DEFAULT.withFramesPerSecond(framesPerSecond),
            node -> withApi(new Chat(node, Server.RESTARTS, keepPosts, hooks)));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeGatewayLast(server)));
    CompletableFuture<Integer> status =
        server.node().whenStopped().handle((_, failure) -> failure == null ? 0 : NODE_FAILED);
    // The other nodes may be started hours later. Meanwhile this one logs what it is waiting for.
    while (!server.chat().hasStarted() && !status.isDone()) {
      Thread.sleep(POLL);
    }
    if (!server.chat().keepsPosts() && server.chat().clusterKeepsPosts()) {
      server.close();
      throw new IllegalArgumentException(
          "This cluster keeps posts on disk, and cannot go back. Give --keep-posts 1 or more");
    }
    while (!server.chat().isWarm() && !status.isDone()) {
      Thread.sleep(POLL);
    }
    if (!status.isDone()) {
      console.result(server.gateway().uri().toString());
    }
    return status.join();
  }

  /** The API ends with the JVM. If it cannot start, the server does not. */
  private Chat withApi(Chat chat) {
    if (api != null) {
      LOG.info("The server API is at {}", new ServerApi(chat, apiKey, socket(api)).uri());
    }
    return chat;
  }

  private static InetSocketAddress socket(String hostAndPort) {
    Address address = Address.parse(hostAndPort);
    return new InetSocketAddress(address.host(), address.port());
  }

  private Hooks hooks() throws MalformedURLException {
    Optional<Hooks> overHttp = webhooks.hooks(keepPostsSeconds == null || keepPostsSeconds > 0);
    if (hooksJar == null) {
      return overHttp.orElseGet(Hooks::none);
    }
    if (overHttp.isPresent()) {
      throw new IllegalArgumentException("Give --hooks or --webhook, but not both");
    }
    var loader =
        new URLClassLoader(new URL[] {hooksJar.toUri().toURL()}, Hooks.class.getClassLoader());
    Thread.currentThread().setContextClassLoader(loader); // The node's workers inherit it.
    String problem =
        "%s is missing, or does not name its class in META-INF/services/%s"
            .formatted(hooksJar, Hooks.class.getName());
    return ServiceLoader.load(Hooks.class, loader)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(problem));
  }

  /** The node's own shutdown hook drains it, and clients are served until it dismisses them. */
  private static void closeGatewayLast(Server server) {
    server
        .node()
        .whenStopped()
        .exceptionally(_ -> null)
        .completeOnTimeout(null, TO_STOP.toSeconds(), TimeUnit.SECONDS)
        .join();
    server.gateway().close();
    StandardStreams.awaitWritten();
  }
}
