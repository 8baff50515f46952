package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.Timer;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.SessionMessage;
import java.time.Duration;

/**
 * Watches over a new session until it has signed in, and tells its client if it is stranded on this
 * node. It runs inside its session.
 *
 * <p>Slowness alone proves little: after a node's death a crowd signs in, and to send it away would
 * throw its work away. So a session is stranded early only if its node is cut off, from most others
 * or from its user's record.
 */
public final class SignIn {
  /** By then a cut has been noticed. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(6);

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
  private static final Duration AT_MOST = Duration.ofSeconds(60);

  /** The session's timer for looking how things stand. */
  public record Look(Duration waited) implements SessionMessage.Internal {}

  private final ChatParts chat;
  private final Client client;
  private final long began;
  private Timer timer;

  SignIn(Context<SessionMessage> self, ChatParts chat, Client client) {
    this.chat = chat;
    this.client = client;
    began = chat.nanoTime();
    timer = self.sendAfter(FIRST_LOOK, new Look(FIRST_LOOK));
  }

  long began() {
    return began;
  }

  void look(Context<SessionMessage> self, Look look) {
    if (look.waited().compareTo(AT_MOST) >= 0
        || !chat.reachesMostNodes()
        || !chat.forwarders().reach().includes(client.user())) {
      client.onStranded();
    } else {
      timer = self.sendAfter(BETWEEN_LOOKS, new Look(look.waited().plus(BETWEEN_LOOKS)));
    }
  }

  void end() {
    timer.cancel();
  }
}
