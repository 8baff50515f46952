package dev.troupe.tidewire.bench;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.command.Tidewire;
import dev.troupe.tidewire.load.Certificates;
import dev.troupe.tidewire.load.LoadedNode;
import dev.troupe.tidewire.load.RunClock;
import dev.troupe.tidewire.report.Report;
import dev.troupe.tidewire.report.Result;
import dev.troupe.tidewire.report.Totals;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a workload on this machine.
 *
 * @param folder gets the logs, the results and the report; the nodes' data is deleted afterwards
 * @param nodeMain the class that runs the command {@code node}
 * @param jvmOptions for the nodes, after the defaults; {@code {node}} stands for a node's name
 * @param upgrade classes that come first on the class path of a node that starts in mid-run
 * @param sockets present if the clients are to be in processes of their own
 * @param readsAllRooms whether every room is read back, and not only those that the audit asks for
 */
public record Bench(
    WorkloadFile file,
    Path folder,
    Machine machine,
    Class<?> nodeMain,
    List<String> jvmOptions,
    Optional<Path> upgrade,
    Optional<Sockets> sockets,
    boolean readsAllRooms,
    Consumer<String> progress) {
  private static final Duration SET_UP_PATIENCE = Duration.ofMinutes(15);
  private static final Duration POLL = Duration.ofMillis(50);

  /** Seconds for the nodes to settle and finish, after which they are killed. */
  private static final double END_PATIENCE = 180;

  /** Returns the report. If the run could not even be set up, it throws instead. */
  public Report run() throws IOException, InterruptedException {
    Workload workload = file.workload();
    var _ = new Popularity(new World(workload)); // Refuses a rate that the rooms cannot carry.
    Files.createDirectories(folder);
    if (sockets.isPresent()) {
      sockets.get().prepare(workload, folder);
    }
    Files.writeString(folder.resolve("workload.json"), file.text());
    Certificates.make(folder.resolve("certificates"));
    if (sockets.isEmpty() && machine.isCrowded(workload)) {
      progress.accept(
          "There are too few cores for each node to have its own: expect poor figures.");
    }
    boolean isolated = Faults.needNetwork(workload);
    LocalCluster cluster = isolated ? LocalCluster.openIsolated(folder) : LocalCluster.open(folder);
    try (cluster) {
      Stream.generate(cluster::add).limit(workload.nodesEver()).forEach(_ -> {});
      List<Jvm> clients =
          sockets.map(it -> it.startClients(cluster, workload, nodeMain, folder)).orElse(List.of());
      follow(cluster, clients, workload, setUp(cluster, clients, workload));
      clients.forEach(Jvm::kill);
      Report report = stopAndAudit(cluster, folder, progress);
      List<Integer> rooms =
          readsAllRooms
              ? IntStream.range(0, new World(workload).roomsEver()).boxed().toList()
              : report.roomsToRead();
      if (rooms.isEmpty()) {
        return report;
      }
      report.writeTo(folder);
      return new Reading(
              workload,
              cluster,
              folder,
              (node, more) -> upgraded(command(cluster, node, more)),
              progress)
          .read(rooms);
    } finally {
      cluster.nodes().forEach(LocalNode::deleteDisks);
      deleteSavedClients();
    }
  }

  static Report stopAndAudit(LocalCluster cluster, Path folder, Consumer<String> progress)
      throws IOException {
    cluster.nodes().stream().filter(LocalNode::isAlive).forEach(LocalNode::kill);
    progress.accept("Auditing the ledgers ...");
    return Report.of(List.of(folder.resolve("results")), Duration.ZERO);
  }

  private Instant setUp(LocalCluster cluster, List<Jvm> clients, Workload workload) {
    progress.accept("Setting up %d nodes in %s ...".formatted(workload.nodes(), folder));
    List<LocalNode> waiting = new ArrayList<>(cluster.nodes().subList(0, workload.nodes()));
    waiting.forEach(node -> node.start(command(cluster, node, List.of())));
    Instant deadline = Instant.now().plus(SET_UP_PATIENCE);
    while (Instant.now().isBefore(deadline)) {
      for (Jvm jvm : clients) {
        if (!jvm.isAlive()) {
          jvm.receive(POLL);
        }
      }
      for (LocalNode node : waiting) {
        Jvm jvm = node.jvm();
        // A dead node has no more lines, and then receive() throws with the end of its log.
        Optional<String> line = jvm.isAlive() ? jvm.poll(POLL) : Optional.of(jvm.receive(POLL));
        if (line.flatMap(Bench::parse).orElse(null) instanceof Result.Ready ready) {
          progress.accept(
              "Set up after %.1f s. Time counts from the end of the warm-up."
                  .formatted(ready.setupSeconds()));
          return ready.start();
        }
      }
    }
    throw new IllegalStateException(
        "The nodes were not set up within " + SET_UP_PATIENCE + ". See the logs in " + folder);
  }

  private void follow(LocalCluster cluster, List<Jvm> clients, Workload workload, Instant start)
      throws InterruptedException {
    RunClock clock = new RunClock();
    clock.set(start, workload.warmup());
    Faults.Starter starter =
        (node, disk) ->
            node.start(
                upgraded(command(cluster, node, List.of("--start", start.toString()))), disk);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<Event>> faults =
          new Faults(workload, cluster, clock, starter, this::cpusOf, progress)
              .tasks().stream().map(threads::submit).toList();
      for (int second = (int) -Math.ceil(workload.warmup());
          second < workload.end() + END_PATIENCE;
          second++) {
        clock.sleepUntil(second + 1.3);
        showProgress(cluster, clients, workload, second);
        if (areOver(faults)
            && workload.survivors().stream().map(cluster::node).noneMatch(LocalNode::isAlive)
            && clients.stream().noneMatch(Jvm::isAlive)) {
          return;
        }
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private void showProgress(
      LocalCluster cluster, List<Jvm> clients, Workload workload, int second) {
    Totals totals = new Totals();
    cluster.nodes().stream()
        .filter(LocalNode::isAlive)
        .forEach(node -> readSamples(node.jvm(), totals::add));
    clients.forEach(jvm -> readSamples(jvm, totals::addDeliveries));
    if (second < workload.duration()) {
      progress.accept("%6d s %s".formatted(second, totals.describe()));
    } else if (second < workload.duration() + 1) {
      progress.accept("Waiting for the last deliveries ...");
    }
  }

  private static void readSamples(Jvm jvm, Consumer<Result.Sample> each) {
    for (Optional<String> line; (line = jvm.poll(Duration.ZERO)).isPresent(); ) {
      if (parse(line.get()).orElse(null) instanceof Result.Sample sample) {
        each.accept(sample);
      }
    }
  }

  private JavaCommand command(LocalCluster cluster, LocalNode node, List<String> more) {
    Workload workload = file.workload();
    List<String> arguments =
        new ArrayList<>(List.of("node", folder.resolve("workload.json").toString(), "--one-clock"));
    arguments.add("--index=" + node.index());
    arguments.add(
        "--addresses="
            + cluster.nodes().stream().map(LocalNode::address).collect(Collectors.joining(",")));
    arguments.add("--certificates=" + folder.resolve("certificates"));
    arguments.add("--data=" + node.dataFolder());
    arguments.add("--out=" + folder.resolve("results"));
    sockets.ifPresent(it -> arguments.addAll(it.nodeArguments(node, folder)));
    arguments.addAll(more);
    List<String> options = new ArrayList<>(machine.heapOptions(workload, sockets.isPresent()));
    if (jvmOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(collectorOptions(cpusOf(node).split(",").length));
    }
    options.add("-XX:-OmitStackTraceInFastThrow");
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:AOTCache=")) // As 'serve' would get it.
        .forEach(options::add);
    jvmOptions.forEach(option -> options.add(option.replace("{node}", node.name())));
    return JavaCommand.of(nodeMain, arguments.toArray(String[]::new))
        .withJvmOptions(options.toArray(String[]::new))
        .onCpus(cpusOf(node));
  }

  private String cpusOf(LocalNode node) {
    Workload workload = file.workload();
    boolean sharesCores = sockets.isPresent() && workload.coresPerNode().isEmpty();
    return sharesCores ? machine.all() : machine.cpusOf(node.index(), workload);
  }

  /** The same file gives {@code bin/tidewire serve} its options. */
  private static List<String> collectorOptions(int cores) {
    try (InputStream in =
        Objects.requireNonNull(Tidewire.class.getResourceAsStream("collector.options"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .takeWhile(
              line ->
                  !line.startsWith("# The rest is for")
                      || cores >= Integer.parseInt(line.split(" ")[5]))
          .filter(line -> !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deleteSavedClients() throws IOException {
    Path saved = folder.resolve("results").resolve(LoadedNode.CLIENTS_FOLDER);
    if (Files.isDirectory(saved)) {
      try (Stream<Path> logs = Files.list(saved)) {
        for (Path log : logs.toList()) {
          Files.delete(log);
        }
      }
      Files.delete(saved);
    }
  }

  private JavaCommand upgraded(JavaCommand command) {
    String usual = File.pathSeparator + System.getProperty("java.class.path");
    return upgrade
        .map(classes -> command.withJvmOptions("-cp", classes.toAbsolutePath() + usual))
        .orElse(command);
  }

  private static boolean areOver(List<Future<Event>> faults) throws InterruptedException {
    for (Future<Event> fault : faults.stream().filter(Future::isDone).toList()) {
      try {
        fault.get();
      } catch (ExecutionException failure) {
        throw new IllegalStateException(
            "A fault could not be done: " + failure.getCause(), failure);
      }
    }
    return faults.stream().allMatch(Future::isDone);
  }

  /** A profiler or a logger may print lines of its own. */
  private static Optional<Result> parse(String line) {
    return line.startsWith("{\"line\"") && line.endsWith("}")
        ? Optional.of(Result.parse(line))
        : Optional.empty();
  }
}
