package dev.troupe.process;

import dev.troupe.process.schedule.Rank;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how soon the receiver of a message gets a turn, so that a crowd of processes that recover
 * from a fault does not hold up those that the fault never touched.
 *
 * <pre>{@code
 * WorkClass.RECOVERY.run(() -> user.send(new SignIn(self.pid())));
 * }</pre>
 *
 * <p>A class never changes the order of messages. If a live message finds others waiting in a
 * mailbox, it wakes the process at once, which handles the older ones first.
 *
 * <p>A handler passes the class of its message on to all that it sends or spawns, also on other
 * nodes. That ends after 16 hops, and timers are live, so no exchange stays in a lower class for
 * ever.
 */
public enum WorkClass {
  /** The default. It goes first. */
  LIVE(Rank.LIVE),

  /**
   * News of a fault that has a deadline, such as the signals of a lost node's links and monitors.
   * It goes ahead of recovery, and after half a second ahead of live work too. It is passed on for
   * one hop, and what follows from that is recovery.
   */
  SIGNAL(Rank.SIGNAL),

  /**
   * What a fault makes necessary. It runs on half of the workers, and is sure of half of their
   * time, or of all the workers' once a crowd has waited for a second. After six seconds it gets
   * three quarters. A crowd of it may wait for seconds, so give it no short timeouts.
   */
  RECOVERY(Rank.RECOVERY);

  private final int rank;

  WorkClass(int rank) {
    this.rank = rank;
  }

  /** The class of the message that the calling thread handles, or of an enclosing {@link #run}. */
  public static WorkClass current() {
    int rank = Rank.current();
    return rank == Rank.LIVE ? LIVE : rank < Rank.RECOVERY ? SIGNAL : RECOVERY;
  }

  /** Wraps a callback so that it runs in the caller's present class, on whichever thread. */
  public static Runnable inherit(Runnable callback) {
    int rank = Rank.current();
    return () -> Rank.run(rank, callback);
  }

  /** Runs {@code body} now, on the calling thread. What it sends or spawns has this class. */
  public void run(Runnable body) {
    Rank.run(rank, body);
  }

  /** Like {@link #run}, for a body with a result. */
  public <T extends @Nullable Object> T call(Supplier<T> body) {
    int outer = Rank.exchange(rank);
    try {
      return body.get();
    } finally {
      Rank.exchange(outer);
    }
  }
}
