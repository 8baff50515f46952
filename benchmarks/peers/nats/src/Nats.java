import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.bench.Machine;
import dev.troupe.tidewire.bench.Sockets;
import dev.troupe.tidewire.load.RunClock;
import dev.troupe.tidewire.report.Result;
import dev.troupe.tidewire.report.Totals;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.WorkloadFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Starts the servers and the client processes, and adds up what the clients have measured. */
@Command(name = "run", mixinStandardHelpOptions = true)
public final class Nats implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @Parameters(paramLabel = "FILE") Path path;
  @Option(names = "--rate") Double rate;
  @Option(names = "--warmup") Double warmup;
  @Option(names = "--duration") Double duration;
  @Option(names = "--cpus") String cpus;
  @Option(names = "--reconnects") int reconnects;
  @Option(names = "--out") Path folder;

  private final List<Process> servers = new ArrayList<>();
  private final List<Jvm> clients = new ArrayList<>();
  private final List<Result.Connected> connected = new ArrayList<>();
  private final Totals whole = new Totals();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Nats()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    WorkloadFile file = WorkloadFile.read(path);
    file = rate == null ? file : file.with("messages_per_node_s", rate);
    file = warmup == null ? file : file.with("warmup_s", warmup);
    file = duration == null ? file : file.with("duration_s", duration);
    Workload workload = file.workload();
    if (!workload.events().stream().allMatch(Event.Surge.class::isInstance)
        || workload.membershipChurn() + workload.presenceWatchedShare() > 0) {
      System.err.println("This peer has no memberships, no presence, and no event but a surge");
      return 2;
    }
    folder = folder == null ? Files.createTempDirectory("nats-") : Files.createDirectories(folder);
    Files.writeString(folder.resolve("workload.json"), file.text());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> servers.forEach(Process::destroy)));
    try (LocalCluster cluster = LocalCluster.open(folder)) {
      start(cluster, Stream.generate(cluster::add).limit(workload.nodes()).toList());
      double cpuSeconds = follow(workload);
      System.out.println(report(workload, cpuSeconds));
    }
    return 0;
  }

  private void start(LocalCluster cluster, List<LocalNode> nodes) throws Exception {
    Machine machine = cpus == null ? Machine.available().firstHalf() : Machine.of(cpus);
    for (LocalNode node : nodes) {
      String settings =
          """
          listen: "%s:%d"
          websocket { listen: "%1$s:%d", no_tls: true }
          cluster { name: chat, listen: "%1$s:%d", routes: [%s] }
          """
              .formatted(
                  node.host(),
                  node.port(),
                  node.port() + 1,
                  node.port() + 2,
                  join(nodes, it -> "\"nats://%s:%d\"".formatted(it.host(), it.port() + 2)));
      Path file = Files.writeString(folder.resolve(node.name() + ".conf"), settings);
      servers.add(
          new ProcessBuilder("taskset", "-c", machine.all(), "nats-server", "-c", file.toString())
              .redirectError(node.log().toFile())
              .start());
    }
    Thread.sleep(2000); // A route that was refused is tried again after a second.
    String urls = join(nodes, it -> "ws://%s:%d/".formatted(it.host(), it.port() + 1));
    for (LocalNode node : nodes) {
      clients.add(
          cluster.startClient(
              "c" + node.index(),
              JavaCommand.of(NatsClients.class, "" + folder, "" + node.index(), "" + reconnects, urls)
                  .withJvmOptions(Sockets.CLIENT_OPTIONS.toArray(String[]::new))
                  .withJvmOptions("-Dlogback.configurationFile=dev/troupe/tidewire/command/logback.xml")
                  .onCpus(Machine.available().without(machine).all())));
    }
  }

  /** Returns the seconds of CPU that the servers have used after the warm-up. */
  private double follow(Workload workload) throws InterruptedException {
    var clock = new RunClock();
    for (Jvm client : clients) {
      for (boolean isReady = false; !isReady; ) {
        switch (Result.parse(client.receive(PATIENCE))) {
          case Result.Connected line -> connected.add(line);
          case Result.Ready ready -> {
            clock.set(ready.start(), workload.warmup());
            isReady = true;
          }
          default -> {}
        }
      }
    }
    double measured = 0;
    double before = cpuSeconds();
    for (int second = (int) -Math.ceil(workload.warmup()); second < workload.duration(); second++) {
      clock.sleepUntil(second + 1);
      double used = cpuSeconds() - before;
      before += used;
      measured += second >= 0 ? used : 0;
      clock.sleepUntil(second + 1.3);
      System.err.printf(
          "%6d s %s  %.2f cores a node%n",
          second, readSamples().describeDeliveries(), used / servers.size());
    }
    clients.forEach(client -> client.awaitExit(PATIENCE));
    readSamples();
    return measured;
  }

  private Totals readSamples() {
    var recent = new Totals();
    for (Jvm client : clients) {
      for (Optional<String> line; (line = client.poll(Duration.ZERO)).isPresent(); ) {
        if (Result.parse(line.get()) instanceof Result.Sample sample) {
          recent.addDeliveries(sample);
          whole.addDeliveries(sample);
        }
      }
    }
    return recent;
  }

  private ObjectNode report(Workload workload, double cpuSeconds) {
    Histogram latency = whole.measuredLatency();
    long deliveries = latency.getTotalCount();
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("system", "nats");
    json.put("deliveries", deliveries)
        .putObject("latency_ms")
        .put("p50", latency.getValueAtPercentile(50) / 1000.0)
        .put("p99", latency.getValueAtPercentile(99) / 1000.0)
        .put("max", latency.getMaxValue() / 1000.0);
    var rates =
        json.putObject("sockets")
            .put("connections", connected.stream().mapToLong(Result.Connected::clients).sum())
            .put("deliveries_per_s", Math.round(deliveries / workload.duration()))
            .put("cpu_us_per_delivery", Math.round(cpuSeconds * 1e6 / deliveries))
            .putArray("connects_per_s");
    Result.Connected.rates(connected).forEach(rates::add);
    return json;
  }

  private double cpuSeconds() {
    return servers.stream()
        .mapToDouble(server -> server.info().totalCpuDuration().orElseThrow().toNanos() / 1e9)
        .sum();
  }

  private static String join(List<LocalNode> nodes, Function<LocalNode, String> text) {
    return nodes.stream().map(text).collect(Collectors.joining(","));
  }
}
