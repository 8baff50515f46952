package dev.troupe.tidewire.command;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.Node;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Server;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "serve",
    description = "Runs one node of the chat, and prints its URL once it is ready for clients.")
final class ServeCommand implements Callable<Integer> {
  private static final int NODE_FAILED = 70;
  private static final Duration POLL = Duration.ofMillis(50);

  @Mixin final Console console = new Console();
  @Mixin final SecretOption secret = new SecretOption();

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

  @Override
  public Integer call() throws InterruptedException {
    Address address = Address.parse(listen);
    Server server =
        Server.start(
            Node.fromFile(settings).onFailure(_ -> {}),
            secret.tokens(),
            new InetSocketAddress(address.host(), address.port()),
            Limits.DEFAULT.withFramesPerSecond(framesPerSecond));
    Runtime.getRuntime().addShutdownHook(new Thread(server.gateway()::close));
    CompletableFuture<Integer> status =
        server.node().whenStopped().handle((_, failure) -> failure == null ? 0 : NODE_FAILED);
    // The other nodes may be started hours later. Meanwhile this one logs what it is waiting for.
    while (!server.node().isReady() && !status.isDone()) {
      Thread.sleep(POLL);
    }
    if (!status.isDone()) {
      console.result(server.gateway().uri().toString());
    }
    return status.join();
  }
}
