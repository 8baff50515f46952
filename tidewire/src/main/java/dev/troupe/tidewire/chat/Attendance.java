package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import java.time.Duration;

/** Has a session make itself present again, after a write of that has failed. */
record Attendance() implements SessionMessage {
  /** A write may outlive its session by so long. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final Duration BETWEEN_WRITES = Duration.ofSeconds(1);

  /** It goes on trying for as long as the session lives. The entry goes when the session does. */
  static void store(Context<SessionMessage> self, Chat chat, String user) {
    var presence = chat.presenceOf(user);
    WorkClass.RECOVERY.run(
        () ->
            self.onComplete(
                presence.track(self.pid(), true).retrying(PATIENCE),
                _ -> {},
                _ -> self.sendAfter(BETWEEN_WRITES, new Attendance())));
  }
}
