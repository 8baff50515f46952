package dev.troupe.tidewire.bench;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.load.LoadedNode;
import dev.troupe.tidewire.report.Report;
import dev.troupe.tidewire.report.Result;
import dev.troupe.tidewire.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Starts the nodes of a finished run again, reads rooms' histories, and audits once more.
 *
 * <p>The survivors read first, with the others declared down, since a post that only a dead node
 * has is lost to the users. If they fall short, all nodes read from the disks as the run left them,
 * to tell such a post from one that is nowhere.
 *
 * @param command makes a node's command with some more arguments
 */
record Reading(
    Workload workload,
    LocalCluster cluster,
    Path folder,
    BiFunction<LocalNode, List<String>, JavaCommand> command,
    Consumer<String> progress) {
  private static final Duration PATIENCE = Duration.ofMinutes(15);
  private static final Duration POLL = Duration.ofMillis(50);

  /** What is not read in time stays as the ledgers alone have it. */
  Report read(List<Integer> rooms) throws IOException, InterruptedException {
    Files.write(folder.resolve(Report.ROOMS_TO_READ), rooms.stream().map(String::valueOf).toList());
    List<LocalNode> survivors = workload.survivors().stream().map(cluster::node).toList();
    if (survivors.isEmpty() || survivors.size() == cluster.nodes().size()) {
      return readWith(cluster.nodes(), rooms);
    }
    survivors.forEach(LocalNode::backUpDisk);
    Report alone = readWith(survivors, rooms);
    if (alone.hasFoundAllPosts()) {
      return alone;
    }
    setAside(alone, folder.resolve("survivors-alone"));
    Report report = readWith(cluster.nodes(), survivors, rooms);
    report.addReadingOfSurvivors(alone);
    return report;
  }

  private Report readWith(List<LocalNode> nodes, List<Integer> rooms)
      throws IOException, InterruptedException {
    return readWith(nodes, List.of(), rooms);
  }

  private Report readWith(List<LocalNode> nodes, List<LocalNode> restored, List<Integer> rooms)
      throws IOException, InterruptedException {
    progress.accept("Reading back %d rooms from %s ...".formatted(rooms.size(), nodes));
    List<String> options =
        new ArrayList<>(List.of("--read-rooms=" + folder.resolve(Report.ROOMS_TO_READ)));
    if (nodes.size() < cluster.nodes().size()) {
      options.add("--survivors-alone");
    }
    for (LocalNode node : nodes) {
      node.start(
          command.apply(node, options),
          restored.contains(node) ? LocalNode.Disk.OLD : LocalNode.Disk.KEPT);
    }
    List<LocalNode> readers = LoadedNode.readers(workload).stream().map(cluster::node).toList();
    // They wait for each other, so the first to exit has either failed or seen all of them finish.
    Instant deadline = Instant.now().plus(PATIENCE);
    while (readers.stream().allMatch(LocalNode::isAlive) && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL);
    }
    Report report = Bench.stopAndAudit(cluster, folder, progress);
    report.addReading(nodes.stream().map(LocalNode::index).toList(), rooms.size());
    return report;
  }

  private void setAside(Report report, Path aside) throws IOException {
    report.writeTo(aside);
    try (Stream<Path> files = Files.list(folder.resolve("results"))) {
      for (Path file : files.filter(it -> it.toString().endsWith(Result.STORED_SUFFIX)).toList()) {
        // With its old name, a later merge of the whole folder would take it for the last reading.
        Files.move(file, aside.resolve(file.getFileName() + ".alone"));
      }
    }
  }
}
