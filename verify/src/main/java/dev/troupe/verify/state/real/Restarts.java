package dev.troupe.verify.state.real;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.store.FactStore;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Five nodes under load are killed and started in turn. What they keep must level off. */
record Restarts(Path folder, int count) {
  private static final int NODES = 5;
  private static final int RATE = 200;
  private static final int STRETCHES = 4;

  /** Of one node, at the end of one of its starts. */
  private record Sample(long rows, long heapKb, long diskKb, long writers) {}

  String levelOff() {
    var samples = new ArrayList<Sample>();
    try (var rig = new Rig(folder, NODES, "-XX:TieredStopAtLevel=1")) {
      rig.everywhere("turnover " + RATE);
      for (int restart = 0; restart < count; restart++) {
        long goal = rig.total("metric writesAcknowledged") + NODES * RATE;
        Rig.await("writes", () -> rig.total("metric writesAcknowledged") >= goal);
        RealNode node = rig.node(restart % NODES);
        samples.add(killAndMeasure(node));
        node.restart(Disk.KEPT).awaitReady().ask("turnover " + RATE);
        rig.awaitRepair();
        if ((restart + 1) % (count / STRETCHES) == 0) {
          IO.println("after %d restarts: %s".formatted(restart + 1, samples.getLast()));
        }
      }
    }
    List<Long> rows = means(samples, Sample::rows);
    List<Long> heap = means(samples, Sample::heapKb);
    List<Long> disk = means(samples, Sample::diskKb);
    List<Long> writers = means(samples, Sample::writers);
    String figures =
        "a node's mean in each %d restarts: rows %s, heap %s KB, disk %s KB, writers in ledgers %s"
            .formatted(count / STRETCHES, rows, heap, disk, writers);
    // Whatever grows with each restart is more than twice as large in the last as in the second.
    for (List<Long> means : List.of(rows, heap, disk, writers)) {
      check(means.getLast() <= 1.15 * means.get(1), "%s", figures);
    }
    return figures;
  }

  private Sample killAndMeasure(RealNode node) {
    long rows = Long.parseLong(node.ask("metric rows"));
    long heap = Long.parseLong(node.ask("heap"));
    node.machine().kill();
    return new Sample(rows, heap >> 10, Rig.diskBytes(node) >> 10, writersIn(node));
  }

  /** It opens a copy, since opening changes a store. */
  private long writersIn(RealNode node) {
    try (Stream<Path> files = Files.list(Rig.stateFolder(node))) {
      Path copy = Files.createTempDirectory(folder, "copy");
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
      var storage = new RocksStorage(copy);
      var store = new FactStore(storage.open(), new Cells(1 << 20), 0);
      long writers =
          store.hashes().keySet().stream()
              .mapToLong(it -> store.causalContext(it).writerCount())
              .sum();
      storage.close();
      CheckState.delete(copy);
      return writers;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private List<Long> means(List<Sample> samples, ToLongFunction<Sample> figure) {
    int length = count / STRETCHES;
    return Stream.iterate(0, from -> from + length)
        .limit(STRETCHES)
        .map(from -> samples.subList(from, from + length).stream().mapToLong(figure).sum() / length)
        .toList();
  }
}
