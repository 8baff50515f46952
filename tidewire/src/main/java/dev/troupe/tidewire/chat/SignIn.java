package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Timer;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Watches over a new session until it has signed in, and tells its client if it is stranded on this
 * node. It runs inside its session.
 *
 * <p>Slowness alone proves little: after a node's death a crowd signs in, and to send it away would
 * throw its work away. So a session is stranded early only if its node is cut off, from most others
 * or from its user's process, name or stored rooms.
 */
final class SignIn {
  /** By then a cut has been noticed, and the name of a user whose node has died is free. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(6);

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
  private static final Duration AT_MOST = Duration.ofSeconds(60);

  /** The session's timer for looking how things stand. */
  record Look(Duration waited) implements SessionMessage {}

  /** The one try to reach the user, which must pass by the next look. */
  private enum Probe {
    NONE,
    OPEN,
    PASSED
  }

  private final Chat chat;
  private final Client client;
  private final long began;
  private Timer timer;
  private boolean isOver;
  private Probe probe = Probe.NONE;

  SignIn(Context<SessionMessage> self, Chat chat, Client client) {
    this.chat = chat;
    this.client = client;
    began = chat.nanoTime();
    timer = self.sendAfter(FIRST_LOOK, new Look(FIRST_LOOK));
  }

  long began() {
    return began;
  }

  void look(Context<SessionMessage> self, Look look) {
    if (probe == Probe.OPEN || look.waited().compareTo(AT_MOST) >= 0 || !chat.reachesMostNodes()) {
      strand();
      return;
    }
    timer = self.sendAfter(BETWEEN_LOOKS, new Look(look.waited().plus(BETWEEN_LOOKS)));
    if (probe == Probe.NONE && !chat.reachesAllNodes()) {
      probe = Probe.OPEN;
      self.onComplete(
          WorkClass.LIVE.call(this::reachesUser),
          reaches -> probe = reaches ? Probe.PASSED : probe,
          _ -> strand());
    }
  }

  /** As live work this does not stand in the crowd's line, so it is slow only in a cut. */
  private CompletableFuture<Boolean> reachesUser() {
    return chat.user(client.user())
        .whereIs()
        .thenCombine(
            chat.storedRoomsOf(client.user()).keys(1),
            (user, _) -> user.isEmpty() || chat.reaches(user.get().node()));
  }

  void end() {
    isOver = true;
    timer.cancel();
  }

  private void strand() {
    if (!isOver) {
      end();
      client.onStranded();
    }
  }
}
