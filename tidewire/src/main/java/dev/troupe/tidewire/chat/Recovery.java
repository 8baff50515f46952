package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.tidewire.chat.Session.Local;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What a session keeps only while it looks for its user, or doubts the user's list of rooms. */
final class Recovery {
  /**
   * The client hears nothing of a recovery that ends in this time, since nothing is lost. With the
   * 3 s that it takes to notice a cut, it stays within P2's 5 s.
   */
  static final Duration GRACE = Duration.ofMillis(1500);

  private static final int LONGEST_RETRY_MILLIS = 300;

  private final Context<SessionMessage> self;
  private @Nullable Timer grace;
  private int retryMillis = 1;
  private boolean checking;
  private @Nullable List<Membership> confirmed;

  Recovery(Context<SessionMessage> self) {
    this.self = self;
  }

  void beginGrace(Reason reason) {
    if (grace == null) {
      grace = self.sendAfter(GRACE, new Local.GraceOver(reason));
    }
  }

  /**
   * The waits grow, and are spread so that sessions which failed together do not return together.
   */
  void retry(Local step) {
    self.sendAfter(
        Duration.ofMillis(ThreadLocalRandom.current().nextInt(retryMillis / 2, retryMillis)), step);
    retryMillis = Math.min(4 * retryMillis, LONGEST_RETRY_MILLIS);
  }

  /** Has the replicas check a list, unless they are at it. Then the user is asked once more. */
  void check(StoredRooms stored, String user, List<Membership> doubted) {
    if (!checking) {
      checking = true;
      self.onComplete(
          stored.agreeWith(user, doubted),
          agreed -> {
            confirmed = agreed ? doubted : null;
            checking = false;
            retry(new Local.Reopen());
          });
    }
  }

  boolean hasConfirmed(List<Membership> memberships) {
    return memberships.equals(confirmed);
  }

  void end() {
    if (grace != null) {
      grace.cancel();
    }
  }
}
