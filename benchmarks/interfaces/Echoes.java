import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.Pid;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Three nodes in this JVM, and the two ways in which a message is timed among them. */
final class Echoes {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int BATCH = 100;

  record Echo(Object value, Pid<Object> replyTo) {}

  final List<Node> nodes = new ArrayList<>();
  private final Path folder = Files.createTempDirectory("echoes");
  private Kept<Echo> far;

  Echoes(Consumer<NodeBuilder> settings) throws Exception {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    String[] addresses = {"127.0.0.1:" + port, "127.0.0.1:" + (port + 1), "127.0.0.1:" + (port + 2)};
    List<KeepAlive<Echo>> echoes = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      NodeBuilder builder = Node.builder().name("n" + i).cluster("echoes").address(addresses[i]);
      builder.seeds(addresses).dataFolder(folder.resolve("n" + i)).insecurePlaintext();
      settings.accept(builder.founders(3).messages(Echo.class));
      nodes.add(builder.start());
      echoes.add(nodes.get(i).keepAlive("echo", _ -> (_, it) -> it.replyTo().send(it.value())));
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));
    int id = 0;
    do {
      far = echoes.getFirst().get("e" + id++);
    } while (!far.start(Placement.on("n1")).join().node().name().equals("n1"));
  }

  /** Microseconds for each of a batch of sends to a local process, until the last is handled. */
  double localSend(Object message, Consumer<Runnable> around) {
    var handled = new Semaphore(0);
    int[] count = {0};
    Pid<Object> sink =
        nodes.getFirst().spawn((_, got) -> {
          if (got.getClass() == message.getClass() && ++count[0] % BATCH == 0) {
            handled.release();
          }
        });
    Runnable batch = () -> {
      for (int i = 0; i < BATCH; i++) {
        sink.send(message);
      }
      handled.acquireUninterruptibly();
    };
    return median(() -> around.accept(batch)) / BATCH;
  }

  /** Microseconds for a call to another node, which sends the message back. */
  double remoteCall(Object message, Consumer<Runnable> around) {
    Runnable call = () -> {
      if (!far.<Object>call(replyTo -> new Echo(message, replyTo), PATIENCE).equals(message)) {
        throw new AssertionError("The echo differs");
      }
    };
    return median(() -> around.accept(call));
  }

  /** In microseconds, over 3 s, after as long a warm-up. */
  static double median(Runnable step) {
    long[] nanos = new long[1 << 22];
    int count = 0;
    for (int round = 0; round < 2; round++) {
      count = 0;
      for (long now = System.nanoTime(), end = now + 3_000_000_000L; now < end && count < nanos.length; ) {
        step.run();
        long before = now;
        now = System.nanoTime();
        nanos[count++] = now - before;
      }
    }
    Arrays.sort(nanos, 0, count);
    return nanos[count / 2] / 1e3;
  }

  /** Prints a row of a table, and ends the JVM. */
  void finish(String title, double... figures) throws Exception {
    var row = new StringBuilder("| " + title + " |");
    Arrays.stream(figures).forEach(it -> row.append((it < 10 ? " %.2f |" : " %.0f |").formatted(it)));
    System.out.println(row);
    nodes.parallelStream().forEach(Node::close);
    try (var files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
    System.exit(0);
  }
}
