package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.client.JsonProtocol;
import dev.troupe.tidewire.command.SecretOption;
import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.tidewire.load.ClientPlan;
import dev.troupe.tidewire.load.ClientProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "clients", hidden = true, description = "One client process of 'bench --sockets'.")
final class ClientsCommand implements Callable<Integer> {
  @Mixin final WorkloadOptions workload = new WorkloadOptions();
  @Mixin final SecretOption secret = new SecretOption();

  @Option(names = "--index", required = true)
  int index;

  @Option(names = "--gateways", required = true, split = ",")
  List<URI> gateways = new ArrayList<>();

  @Option(names = "--out", required = true)
  Path out = Path.of("");

  @Option(names = "--reconnects")
  int reconnects;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Tokens signer = secret.tokens();
    Map<String, String> tokens = new ConcurrentHashMap<>();
    ClientProcess.run(
        new ClientPlan(workload.read(), index, gateways, out, reconnects, true),
        new JsonProtocol(
            user -> tokens.computeIfAbsent(user, _ -> signer.sign(user, Duration.ofDays(1)))),
        System.out);
    return 0;
  }
}
