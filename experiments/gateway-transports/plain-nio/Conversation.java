package dev.troupe.tidewire.gateway;

import dev.troupe.topics.Position;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Signs one client in, and then passes its requests to its session. */
final class Conversation {
  private final Service service;
  private final SocketChannel channel;
  private final Outbox outbox;
  private @Nullable SocketClient client;

  /** The positions of many rooms take several messages. */
  private Optional<Map<String, Position>> positionsSoFar = Optional.empty();

  Conversation(Service service, SocketChannel channel, Outbox outbox) {
    this.service = service;
    this.channel = channel;
    this.outbox = outbox;
  }

  boolean isSignedIn() {
    return client != null;
  }

  void onMessage(byte[] json, boolean isTooFast) {
    if (outbox.isClosing()) {
      return;
    }
    OptionalLong id = OptionalLong.empty();
    try {
      Inbound message = Inbound.parse(json);
      id = message.id();
      if (client == null) {
        signIn(message);
      } else if (isTooFast) {
        outbox.send(Outbound.error(id, "too_fast", "Slow down, or the connection will be closed"));
      } else if (!client.pass(message.request(service.node().nanoTime()))) {
        outbox.send(Outbound.error(id, "too_early", "Wait for signed_in"));
      }
    } catch (Inbound.Invalid mistake) {
      outbox.send(Outbound.error(id, "invalid", String.valueOf(mistake.getMessage())));
    }
  }

  /** The socket is closing. */
  void end() {
    if (client != null) {
      client.end();
      service.roster().signOut(client.user());
    }
  }

  private void signIn(Inbound message) throws Inbound.Invalid {
    String user = service.tokens().userOf(message.token()).orElse(null);
    Optional<Map<String, Position>> positions = message.positions(positionsSoFar);
    positionsSoFar = Optional.empty();
    if (user == null) {
      outbox.close(Farewell.BAD_TOKEN);
    } else if (message.hasMore()) {
      positionsSoFar = positions;
    } else if (!service.chat().takesClients()) {
      outbox.close(Farewell.TRY_ELSEWHERE);
    } else if (service.roster().signIn(channel, user) instanceof Farewell refusal) {
      outbox.close(refusal);
    } else {
      client = new SocketClient(user, positions, service, outbox);
      var unused =
          service
              .chat()
              .open(client)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      outbox.close(Farewell.TRY_ELSEWHERE);
                    }
                  });
    }
  }
}
