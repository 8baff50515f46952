package dev.troupe.tidewire.training;

import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder;
import dev.troupe.tidewire.gateway.Tokens;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A throwaway cluster of real servers on loopback, with this JVM's class path and options. */
final class LoopbackServers implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final List<String> SMALL_HEAP =
      List.of("-Xms256m", "-Xmx768m", "-XX:-AlwaysPreTouch");

  private final Class<?> main;
  private final Path folder = Files.createTempDirectory("tidewire-training");
  private final Path secret = folder.resolve("secret");
  private final ClusterFolder cluster;
  private final Map<Integer, Process> running = new ConcurrentHashMap<>();
  private final Thread atExit = new Thread(this::cleanUp);

  LoopbackServers(Class<?> main, int count) throws IOException {
    this.main = main;
    Runtime.getRuntime().addShutdownHook(atExit);
    Files.createFile(secret, PosixFilePermissions.asFileAttribute(Set.of(OWNER_READ, OWNER_WRITE)));
    Files.writeString(secret, UUID.randomUUID() + "-" + UUID.randomUUID());
    cluster = ClusterFolder.init(folder.resolve("cluster"), plans(count));
  }

  Tokens tokens() {
    return Tokens.fromFile(secret);
  }

  /** Completes with the server's URL once it takes clients. */
  CompletableFuture<URI> start(int server, String... jvmOptions) throws IOException {
    var words = new ArrayList<String>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(it -> it.matches("(-XX:(?!AOT|Tiered)|--enable-native-access).*"))
        .forEach(words::add);
    words.addAll(SMALL_HEAP);
    words.addAll(List.of(jvmOptions));
    words.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName(), "serve"));
    words.addAll(List.of("--listen=127.0.0.1:0", "--secret=" + secret));
    words.add(cluster.configuration(nameOf(server)).toString());
    var command = new ProcessBuilder(words).redirectError(logOf(server).toFile());
    // They would point it at the real cluster, or at a real node's ports.
    command.environment().keySet().removeIf(it -> it.matches("TROUPE_.*|.*JAVA_(TOOL_)?OPTIONS"));
    Process process = command.start();
    running.put(server, process);
    var url = new CompletableFuture<URI>();
    Thread.ofVirtual().start(() -> readUrl(server, process, url));
    return url.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  void kill(int server) {
    if (running.remove(server) instanceof Process process) {
      process.destroyForcibly().onExit().join();
    }
  }

  /** Sends it STOP or CONT. To the others, a stopped server is one beyond a cut. */
  void signal(int server, String name) throws IOException, InterruptedException {
    if (running.get(server) instanceof Process process) {
      new ProcessBuilder("sh", "-c", "kill -s " + name + " " + process.pid()).start().waitFor();
    }
  }

  /** Has it drain and exit, as at a deployment. */
  void stop(int server) throws InterruptedException {
    if (running.get(server) instanceof Process process) {
      process.toHandle().destroy();
      if (!process.waitFor(PATIENCE)) {
        throw new IllegalStateException("A server has not stopped. " + endOfLog(server));
      }
    }
  }

  String endOfLog(int server) {
    try {
      List<String> lines = Files.readAllLines(logOf(server));
      return "Its log ends:\n"
          + String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
    } catch (IOException unreadable) {
      return "Its log cannot be read: " + unreadable;
    }
  }

  @Override
  public void close() {
    cleanUp();
    Runtime.getRuntime().removeShutdownHook(atExit);
  }

  private synchronized void cleanUp() {
    running.keySet().forEach(this::kill);
    try (Stream<Path> all = Files.walk(folder)) {
      all.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    } catch (IOException _) {
      // It has been deleted already.
    }
  }

  /** It reads on to the end, since a JVM that writes its cache has much to say. */
  private void readUrl(int server, Process process, CompletableFuture<URI> url) {
    process
        .inputReader()
        .lines()
        .filter(line -> line.startsWith("ws://"))
        .forEach(line -> url.complete(URI.create(line)));
    url.completeExceptionally(
        new IllegalStateException("A server has not started. " + endOfLog(server)));
  }

  private Path logOf(int server) {
    return folder.resolve(nameOf(server) + ".log");
  }

  private static String nameOf(int server) {
    return "n" + server;
  }

  private static List<ClusterFolder.Plan> plans(int count) throws IOException {
    var plans = new ArrayList<ClusterFolder.Plan>();
    var held = new ArrayList<ServerSocket>();
    try {
      for (int server = 0; server < count; server++) {
        held.add(new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1")));
        Address address = Address.parse("127.0.0.1:" + held.getLast().getLocalPort());
        plans.add(new ClusterFolder.Plan(nameOf(server), address, "z" + server, Path.of("data")));
      }
    } finally {
      for (ServerSocket socket : held) {
        socket.close();
      }
    }
    return plans;
  }
}
