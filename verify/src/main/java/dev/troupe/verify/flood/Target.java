package dev.troupe.verify.flood;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.gateway.Gateway;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Server;
import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** A node of the chat that reports each stream that ends, and what it has in use. */
final class Target implements NodeProgram {
  static final int CHAT_PORT = 8080;

  @Override
  public void configure(NodeBuilder builder) {
    builder.messages(Chat.MESSAGES.toArray(Class<?>[]::new));
  }

  @Override
  public void start(Node node, Console console) {
    serveChat(node);
    Pid<NodeEvent> reporter =
        node.spawn(
            (_, event) -> {
              if (event instanceof NodeEvent.Down) {
                console.report(event.toString());
              }
            });
    node.cluster().subscribe(reporter, event -> event);
    console.on("memory", _ -> liveBytes());
    console.on(
        "files",
        _ ->
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                .getOpenFileDescriptorCount());
    console.on("write", _ -> node.state().counter("writes").increment());
  }

  /** The gateway ends with the JVM. Nobody knows its secret. */
  private static void serveChat(Node node) {
    try {
      Path secret = Files.createTempFile("troupe-flood", ".secret");
      Tokens tokens = Tokens.fromFile(Files.writeString(secret, UUID.randomUUID().toString()));
      Files.delete(secret);
      var address = new InetSocketAddress(node.cluster().self().address().host(), CHAT_PORT);
      var _ = new Gateway(node, new Chat(node, Server.RESTARTS), tokens, address, Limits.DEFAULT);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** On the heap after a collection, and in direct buffers. */
  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
        + ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum();
  }
}
