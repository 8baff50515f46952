package dev.troupe.tidewire.gateway;

import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Function;

/** One whole node of the service. */
public record Server(Node node, Chat chat, Gateway gateway) implements AutoCloseable {
  /** The limit for each room, user and session. */
  public static final RestartLimit RESTARTS = new RestartLimit(5, Duration.ofSeconds(10));

  /** Starts it with durable posts, without waiting for the cluster. */
  public static Server start(
      NodeBuilder settings, Tokens tokens, InetSocketAddress address, Limits limits) {
    return start(
        settings, tokens, address, limits, node -> new Chat(node, RESTARTS, null, Hooks.none()));
  }

  /** The same, around a chat service that the caller makes. */
  public static Server start(
      NodeBuilder settings,
      Tokens tokens,
      InetSocketAddress address,
      Limits limits,
      Function<Node, Chat> service) {
    Node node = settings.messages(Chat.MESSAGES.toArray(Class<?>[]::new)).start();
    try {
      Chat chat = service.apply(node);
      return new Server(node, chat, new Gateway(node, chat, tokens, address, limits));
    } catch (RuntimeException failure) {
      node.close();
      throw failure;
    }
  }

  @Override
  public void close() {
    gateway.close();
    node.close();
  }
}
