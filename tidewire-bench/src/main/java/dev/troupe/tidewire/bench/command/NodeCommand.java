package dev.troupe.tidewire.bench.command;

import dev.troupe.cluster.view.Address;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.tidewire.load.LoadedNode;
import dev.troupe.tidewire.load.NodePlan;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Runs one node of a benchmark on separate machines.",
    sortOptions = false)
final class NodeCommand implements Callable<Integer> {
  @Mixin final WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--index",
      required = true,
      paramLabel = "N",
      description = "This node's number, from 0.")
  int index;

  @Option(
      names = "--addresses",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Of all nodes in order, also those that join later.")
  List<String> addresses = new ArrayList<>();

  @Option(
      names = "--start",
      paramLabel = "TIME",
      description =
          "When the warm-up begins, in Unix seconds or as 2030-01-31T12:00:00Z. A node that is"
              + " started after that restarts or joins. Default: once all nodes are set up.")
  @Nullable String start;

  @Option(
      names = "--certificates",
      required = true,
      paramLabel = "FOLDER",
      description = "From the command 'certificates'.")
  Path certificates = Path.of("");

  @Option(
      names = "--data",
      required = true,
      paramLabel = "FOLDER",
      description = "The node's disk: empty at the start of a run.")
  Path data = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "Gets this node's result file and ledger.")
  Path out = Path.of("");

  // This spares copying each node's files by hand before a merge; that gain was not measured. It is
  // off because nodes that share --out have no need of it. Use it on separate machines, as in the
  // runs of journal/running-on-many-machines.md.
  @Option(
      names = "--collect",
      description = "At the end, send all files to the first surviving node's --out.")
  boolean collect;

  // This times deliveries between nodes too. It is off because the clocks of separate machines
  // differ, which would falsify those times. Use it only on one machine, as `bench` does. There is
  // no gain to measure, and no journal entry about it; benchmarks/README.md describes the timing.
  @Option(
      names = "--one-clock",
      description = "All nodes are on one machine and share --out, so time every delivery.")
  boolean oneClock;

  @Option(
      names = "--read-back",
      description =
          "After a run that ended with a power cut: check that the cluster has every post and"
              + " membership that this node's ledger has as confirmed.")
  boolean readBack;

  @Option(
      names = "--read-rooms",
      paramLabel = "FILE",
      description =
          "After a durable run that failed: save the history of the rooms in merge's"
              + " rooms-to-read.txt, for the next merge.")
  @Nullable Path roomsToRead;

  @Option(
      names = "--survivors-alone",
      description = "With --read-rooms: declare the nodes down that did not survive the run.")
  boolean survivorsAlone;

  /** These three are for 'bench --sockets'. */
  @Option(names = "--listen", hidden = true)
  @Nullable String listen;

  @Option(names = "--secret", hidden = true)
  Path secret = Path.of("");

  @Option(names = "--frames-per-second", hidden = true)
  int framesPerSecond;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Instant at = start == null ? null : parse(start);
    var plan =
        new NodePlan(
            workload.read(),
            index,
            addresses,
            at,
            certificates,
            data,
            out,
            oneClock,
            collect,
            gateway());
    int status = 0;
    if (roomsToRead != null) {
      LoadedNode.readRooms(
          plan,
          Files.readAllLines(roomsToRead).stream().map(Integer::valueOf).toList(),
          survivorsAlone);
    } else if (!readBack) {
      LoadedNode.run(plan, System.out);
    } else if (!LoadedNode.readBack(plan, System.out)) {
      status = 1;
    }
    // An orderly exit would hand all processes over, to nodes that are exiting too.
    Runtime.getRuntime().halt(status);
    return status;
  }

  private NodePlan.@Nullable Listening gateway() {
    if (listen == null) {
      return null;
    }
    Address address = Address.parse(listen);
    return new NodePlan.Listening(
        Tokens.fromFile(secret),
        new InetSocketAddress(address.host(), address.port()),
        Limits.DEFAULT.withFramesPerSecond(framesPerSecond));
  }

  private static Instant parse(String time) {
    return time.matches("\\d+") ? Instant.ofEpochSecond(Long.parseLong(time)) : Instant.parse(time);
  }
}
