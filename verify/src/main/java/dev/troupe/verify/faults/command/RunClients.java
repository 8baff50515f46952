package dev.troupe.verify.faults.command;

import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.load.Chatter;
import dev.troupe.verify.faults.load.Proofreader;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code bin/verify faults clients}. */
@Command(name = "clients", description = "Runs the chat's clients until they are killed.")
final class RunClients implements Runnable {
  @Mixin private final Site site = new Site();

  @Parameters(paramLabel = "HOST:PORT", arity = "1..*", description = "Where the nodes listen.")
  private List<String> nodes = List.of();

  @Override
  public void run() {
    List<URI> gateways = nodes.stream().map(node -> URI.create("ws://" + node + "/chat")).toList();
    var recorder = new Recorder(site.histories, "clients", site.clock());
    Chatter.startAll(gateways, site.tokens(), recorder, site.load());
    Proofreader.startAll(gateways, site.tokens(), recorder, site.load());
    new CompletableFuture<>().join();
  }
}
