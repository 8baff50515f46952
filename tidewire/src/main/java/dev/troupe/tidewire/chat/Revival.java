package dev.troupe.tidewire.chat;

import dev.troupe.names.Escalation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for a user that was given up to run again after its rest. A room's members are listed by
 * their feeds, so until then no list is called complete.
 */
record Revival(Chat chat, String user, Duration betweenTries) implements Behavior<Boolean> {
  private static final Logger LOG = LoggerFactory.getLogger(Revival.class);

  /** Spawns the owner of a node's users. */
  static Pid<Escalation> owner(Processes node, Chat chat, Duration betweenTries) {
    return node.spawn(
        (_, givenUp) -> {
          LOG.error("User '{}' was given up, and rests: {}", givenUp.id(), givenUp.reason());
          node.spawn(new Revival(chat, givenUp.id(), betweenTries));
        });
  }

  @Override
  public void onStart(Context<Boolean> self) {
    chat.rooms().expect(self.pid());
    self.sendAfter(betweenTries, true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean due) {
    self.onComplete(
        chat.users().get(user).reach(), _ -> self.stop(), _ -> self.sendAfter(betweenTries, true));
  }
}
