package dev.troupe.cluster.remote;

import dev.troupe.process.Reason;
import java.util.Objects;

/**
 * What two sessions say to each other, apart from messages. Processes go by their numbers: {@code
 * from} is on the node that sends the frame and {@code to} on the one that gets it.
 *
 * <p>The names of these records and of their fields are on the wire.
 */
sealed interface SessionControl {
  /** Somebody here watches {@code to}; however many do, this is sent once. */
  record Watch(long to) implements SessionControl {}

  record Unwatch(long to) implements SessionControl {}

  record Down(long from, Reason reason) implements SessionControl {
    public Down {
      Objects.requireNonNull(reason, "reason");
    }
  }

  record Link(long from, long to) implements SessionControl {}

  record Unlink(long from, long to, long id) implements SessionControl {}

  /** An {@link Unlink} that no process has asked for, after a loss. So it must not be silent. */
  record Sever(long from, long to, long id) implements SessionControl {}

  /** Answers an {@link Unlink} or a {@link Sever}. */
  record Unlinked(long from, long to, long id) implements SessionControl {}

  /** It is a {@code loss} if the process died of another node, or of its own node's closing. */
  record LinkBroken(long from, long to, Reason reason, boolean loss) implements SessionControl {
    public LinkBroken {
      Objects.requireNonNull(reason, "reason");
    }
  }

  record Exit(long from, long to, Reason reason) implements SessionControl {
    public Exit {
      Objects.requireNonNull(reason, "reason");
    }
  }

  record Terminate(long to, Reason reason) implements SessionControl {
    public Terminate {
      Objects.requireNonNull(reason, "reason");
    }
  }

  /** A message between the two could not be read, or not be written. */
  record Lost(long from, long to) implements SessionControl {}

  /**
   * A message for this name was dropped before its holder was found. That is a {@link Lost} for
   * {@code to} if it holds the name, and if {@code to} is 0, for any watcher of the sender that
   * does.
   */
  record Dropped(long from, long to, String name) implements SessionControl {}

  /**
   * The process has ended, and its signals wait for its last sends. They concern its link with
   * {@code to}, or its watchers if that is 0.
   */
  record Ending(long from, long to) implements SessionControl {}

  /** A message had a type that is not registered here, and only its id is on the wire. */
  record AskTypeName(int type) implements SessionControl {}

  /** Answers an {@link AskTypeName}. */
  record TypeName(int type, String name) implements SessionControl {}

  /** Whether messages arrive faster than workers decode them. See {@link SenderThrottle}. */
  record Behind(boolean behind) implements SessionControl {}

  /** Asks for an {@link Arrived} once all that {@code from} has sent is in mailboxes, or lost. */
  record AskArrived(long from, long id) implements SessionControl {}

  record Arrived(long id) implements SessionControl {}

  record AskRoom(long to) implements SessionControl {}

  /**
   * How much may follow the {@link AskRoom} that this answers: for that process, and as {@code
   * nodeBytes} for all processes of its node together. Beyond {@code belowBrim}, heavy offers may
   * go only to processes that are idle.
   */
  record Room(long from, long messages, long bytes, long nodeBytes, long belowBrim, boolean isIdle)
      implements SessionControl {}

  /** Answers the oldest entrusted messages: first so many were taken, and then so many not. */
  record Entrusted(int taken, int returned) implements SessionControl {}

  /** Precedes messages that have had to wait. */
  record Overdraft(long to, int messages, long bytes) implements SessionControl {}
}
