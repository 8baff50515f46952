package dev.troupe.tidewire.load;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.client.Protocol;
import dev.troupe.tidewire.client.WebSockets;
import dev.troupe.tidewire.workload.Hosting;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** How a process of the benchmark reaches the chat. */
sealed interface Access {
  /** A client that has yet to connect. */
  Recorder newClient(Crowd crowd, int user, int device);

  /** What a post is told in place of being sent, if the node's door is at hand and shut. */
  default Optional<Notice.Refused> refusalOfAPost(long tag) {
    return Optional.empty();
  }

  /**
   * The process is a node, and calls its own chat service.
   *
   * @param clientsFolder where the positions of clients are kept, beyond their node's death
   */
  record InProcess(Node node, Chat chat, Path clientsFolder) implements Access {
    @Override
    public Recorder newClient(Crowd crowd, int user, int device) {
      return new Recorder(crowd, user, device);
    }

    @Override
    public Optional<Notice.Refused> refusalOfAPost(long tag) {
      return chat.refusalOfAPost(tag, tag);
    }
  }

  /**
   * The process has only clients.
   *
   * @param gateways of all nodes, in order
   * @param failures counts the connections that ended before their client was signed in
   */
  record Sockets(
      WebSockets sockets,
      Protocol protocol,
      List<URI> gateways,
      Hosting hosting,
      LongAdder failures)
      implements Access {
    @Override
    public Recorder newClient(Crowd crowd, int user, int device) {
      return new SocketRecorder(crowd, this, user, device);
    }
  }
}
