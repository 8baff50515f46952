package dev.troupe.tidewire.bench.command;

import dev.troupe.tidewire.bench.Bench;
import dev.troupe.tidewire.bench.Machine;
import dev.troupe.tidewire.bench.Sockets;
import dev.troupe.tidewire.command.Console;
import dev.troupe.tidewire.command.Tidewire;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.report.Report;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description =
        "Runs a workload on this machine, checks every delivery, and prints the report last.")
final class BenchCommand implements Callable<Integer> {
  @Mixin final WorkloadOptions workload = new WorkloadOptions();
  @Mixin final Console console = new Console();

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description = "The cores for the nodes, such as 0-11. Default: all.")
  @Nullable String cpus;

  @Option(
      names = "--out",
      paramLabel = "FOLDER",
      description =
          "A new or empty folder for the report, the page and the logs. Default: a temporary one.")
  @Nullable Path out;

  @Option(
      names = {"-J", "--jvm-option"},
      paramLabel = "OPTION",
      description =
          "For each node's JVM, such as -J-XX:+UseZGC. {node} stands for the node's name.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--upgrade",
      paramLabel = "CLASSES",
      description = "A folder or jar with a newer version, for nodes that restart or join.")
  @Nullable Path upgrade;

  // This shows what a workload's events cost, against the same load on the same machine. It is off
  // because it takes a second run. Use it before blaming an event for a figure. There is no gain to
  // measure, and no journal entry about it; benchmarks/README.md describes it.
  @Option(
      names = "--control",
      description = "Afterwards run the workload without its events, and add those figures.")
  boolean control;

  // This also checks and measures the gateway, which was over half of a real node's CPU. It is off
  // because the workloads define sessions without sockets, and the clients take half of the cores.
  // Use it to size a real chat node, or after a change to the gateway
  // (journal/through-real-sockets.md).
  @Option(
      names = "--sockets",
      description =
          "Run the clients in processes of their own, through WebSockets. They get the cores that --cpus leaves, by default half of all.")
  boolean sockets;

  // This finds a post that was delivered and is no longer stored, which no client would show. It is
  // off without a fault, since it starts the nodes again and audits twice. Use it after a change to
  // the log
  // (journal/bugs/W1343-the-audit-reads-back-from-dead-nodes.md).
  @Option(
      names = "--read-all-rooms",
      negatable = true,
      description =
          "Afterwards check that the surviving nodes have every room's posts."
              + " Default: in a durable run with a fault.")
  @Nullable Boolean readAllRooms;

  @Option(
      names = "--reconnects",
      paramLabel = "N",
      description = "With --sockets: before the warm-up, all clients reconnect at once, N times.")
  int reconnects;

  @Option(
      names = "--frames-per-second",
      paramLabel = "N",
      description = "With --sockets: as for 'serve'. Default: ${DEFAULT-VALUE}.")
  int framesPerSecond = Limits.DEFAULT.framesPerSecond();

  @Mixin final BaselineOption baseline = new BaselineOption();
  @Mixin final CacheOption cache = new CacheOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkloadFile file = workload.read();
    if (!file.workload().hasDurablePosts() && Boolean.TRUE.equals(readAllRooms)) {
      throw new IllegalArgumentException("Only durable rooms can be read. Add --durable");
    }
    if (upgrade != null && !Files.exists(upgrade)) {
      throw new IllegalArgumentException("There is no " + upgrade + " to upgrade to");
    }
    if (reconnects < 0 || (reconnects > 0 && !sockets)) {
      throw new IllegalArgumentException("--reconnects takes a count of at least 0, and --sockets");
    }
    var _ = Limits.DEFAULT.withFramesPerSecond(framesPerSecond);
    Machine all = Machine.available();
    Machine machine = cpus != null ? Machine.of(cpus) : sockets ? all.firstHalf() : all;
    Path folder = folder();
    Consumer<Report> comparison = baseline.comparison();
    jvmOptions.addAll(0, cache.trainFor(file.workload(), console::progress));
    Report report = run(file, folder, machine);
    comparison.accept(report);
    if (control) {
      report.addControl(run(file.withoutEvents(), folder.resolve("control"), machine));
    }
    return Conclusion.publish(report, folder, console);
  }

  private Report run(WorkloadFile file, Path folder, Machine machine)
      throws IOException, InterruptedException {
    Optional<Path> newer = Optional.ofNullable(upgrade);
    Optional<Sockets> clients =
        sockets
            ? Optional.of(
                new Sockets(Machine.available().without(machine), framesPerSecond, reconnects))
            : Optional.empty();
    return new Bench(
            file,
            folder,
            machine,
            Tidewire.class,
            jvmOptions,
            newer,
            clients,
            readAllRooms != null ? readAllRooms : putsStoredPostsAtRisk(file.workload()),
            console::progress)
        .run();
  }

  private static boolean putsStoredPostsAtRisk(Workload workload) {
    return workload.hasDurablePosts() && !workload.events(Event.Fault.class).isEmpty();
  }

  private Path folder() throws IOException {
    if (out == null) {
      return Files.createTempDirectory("tidewire-");
    }
    try (Stream<Path> files = Files.list(Files.createDirectories(out))) {
      if (files.findAny().isPresent()) {
        throw new IllegalArgumentException(out + " is not empty. Choose another folder for --out");
      }
    }
    return out.toAbsolutePath();
  }
}
