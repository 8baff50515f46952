package dev.troupe.tidewire.load;

import dev.troupe.names.Name;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/**
 * After a run, brings all nodes' files to the first surviving node, for machines that share no
 * disk.
 */
final class Collector implements Behavior<Collector.Chunk> {
  private static final int CHUNK_BYTES = 1 << 18;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  record Chunk(String file, Bytes bytes, Pid<Boolean> reply) {}

  private final Path folder;

  private Collector(Path folder) {
    this.folder = folder;
  }

  /** Sends this node's {@code files}, or receives the others' into {@code folder}. */
  static void exchange(Stage stage, Barrier barrier, List<Path> files, Path folder)
      throws IOException, InterruptedException {
    Name<Chunk> collector = stage.node().name("collector", Chunk.class);
    boolean collects = stage.index() == stage.workload().survivors().getFirst();
    if (collects) {
      collector.register(stage.node().spawn(new Collector(folder))).join();
    }
    barrier.pass("collecting");
    for (Path file : collects ? List.<Path>of() : files) {
      try (InputStream in = Files.newInputStream(file)) {
        for (byte[] bytes; (bytes = in.readNBytes(CHUNK_BYTES)).length > 0; ) {
          Bytes chunk = Bytes.copyOf(bytes);
          collector.<Boolean>call(
              reply -> new Chunk(file.getFileName().toString(), chunk, reply), PATIENCE);
        }
      }
    }
    barrier.pass("collected");
  }

  @Override
  public void onMessage(Context<Chunk> self, Chunk chunk) throws IOException {
    Path file = folder.resolve(Path.of(chunk.file).getFileName());
    Files.write(file, chunk.bytes.toArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    chunk.reply.send(true);
  }
}
