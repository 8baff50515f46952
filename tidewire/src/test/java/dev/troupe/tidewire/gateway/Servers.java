package dev.troupe.tidewire.gateway;

import dev.troupe.testkit.cluster.ForkedCluster;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.command.Tidewire;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Real JVMs that run {@code bin/tidewire serve}. Node 0 lets its clients send very fast. */
final class Servers implements AutoCloseable {
  /** The nodes' hooks, which keep everybody out of one room, and fill the heap for another. */
  public static final class Rules implements Hooks {
    private static final Queue<long[]> LEAK = new ConcurrentLinkedQueue<>();

    @Override
    public CompletableFuture<Boolean> mayJoin(String user, String room) {
      if (room.equals("leak")) {
        Runtime.getRuntime().addShutdownHook(new Thread(new CompletableFuture<>()::join));
        Thread.ofPlatform().start(Rules::fillTheHeap);
      }
      return CompletableFuture.completedFuture(!room.equals("vault"));
    }

    private static void fillTheHeap() {
      while (true) {
        try {
          LEAK.add(new long[128]);
        } catch (OutOfMemoryError _) {
          // It also takes what the node lets go of.
        }
      }
    }
  }

  final Path secret;
  final Tokens tokens;

  private final LocalCluster cluster;
  private final List<URI> uris;

  Servers(Path folder, int count) throws IOException {
    this(folder, count, command -> command);
  }

  Servers(Path folder, int count, UnaryOperator<JavaCommand> change) throws IOException {
    secret = Files.writeString(folder.resolve("secret"), "a secret of thirty-two characters\n");
    tokens = Tokens.fromFile(secret);
    Path hooks = folder.resolve("hooks.jar");
    try (var jar = new JarOutputStream(Files.newOutputStream(hooks))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Hooks.class.getName()));
      jar.write(Rules.class.getName().getBytes(StandardCharsets.UTF_8));
    }
    cluster = LocalCluster.open(folder);
    var forked = ForkedCluster.init(cluster, count, 1);
    List<LocalNode> nodes = forked.founders();
    for (LocalNode node : nodes) {
      node.start(
          change.apply(
              JavaCommand.of(
                      Tidewire.class,
                      "serve",
                      forked.settingsOf(node.name()).toString(),
                      "--secret=" + secret,
                      "--hooks=" + hooks,
                      "--listen=127.0.0.1:0",
                      "--frames-per-second=" + (node.index() == 0 ? 100_000 : 50))
                  .withJvmOptions(
                      "-Xmx256m", "-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + folder)));
    }
    uris = new ArrayList<>(nodes.stream().map(Servers::awaitReady).toList());
  }

  /** Kills a node, and waits until it is ready again. */
  Servers restart(int index) {
    node(index).kill();
    node(index).restart(LocalNode.Disk.KEPT);
    uris.set(index, awaitReady(node(index)));
    return this;
  }

  private static URI awaitReady(LocalNode node) {
    return URI.create(node.jvm().receive(Talker.PATIENCE));
  }

  LocalNode node(int index) {
    return cluster.node(index);
  }

  URI uri(int node) {
    return uris.get(node);
  }

  Talker signIn(int node, String user, String... rooms) {
    return Talker.signIn(uri(node), tokens, user, rooms);
  }

  Talker resume(int node, String user, Map<String, String> positions) {
    return Talker.resume(uri(node), tokens, user, positions);
  }

  String run(String... arguments) {
    return cluster
        .startClient("command", JavaCommand.of(Tidewire.class, arguments))
        .receive(Talker.PATIENCE);
  }

  @Override
  public void close() {
    cluster.close();
  }
}
