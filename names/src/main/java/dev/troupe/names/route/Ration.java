package dev.troupe.names.route;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.runtime.AnyPid;
import java.time.Duration;

/**
 * How fast one lobby may hand its messages to the holder that it has found. Every node may have a
 * backlog for that holder, and all of them find it at about the same time.
 *
 * <p>Invariant: beyond its first message, each node sends on trust only its share of a quarter of
 * the mailbox. After that it sends only its share of the room that the holder reports. But a holder
 * that reports none for a long time gets all, as an overdraft of its mailbox.
 */
final class Ration {
  private static final long SHORTEST_PAUSE = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_PAUSE = Duration.ofMillis(20).toNanos();

  /** As long as a process may take to finish its work. */
  private static final long LONGEST_STALL = Duration.ofSeconds(30).toNanos();

  final Binding binding;

  private final Router router;
  private long messagesOnTrust;
  private long bytesOnTrust;
  private boolean hasAdmitted;
  private boolean hasRefused;
  private boolean isLifted;
  private long admittedAt;

  Ration(Router router, Binding binding, MailboxLimit mailbox) {
    this.router = router;
    this.binding = binding;
    int nodes = router.resolver.members();
    messagesOnTrust = mailbox.messages() / 4 / nodes;
    bytesOnTrust = mailbox.bytes() / 4 / nodes;
  }

  /** Whether a message of this weight may go now. If so, it has taken up its room. */
  boolean admits(int bytes) {
    messagesOnTrust--;
    bytesOnTrust -= bytes;
    boolean isTrusted =
        !hasAdmitted
            || (messagesOnTrust >= 0 && bytesOnTrust >= 0 && !binding.holder.isCongested());
    if (!isTrusted && !binding.holder.admitShare(bytes)) {
      if (!hasWaitedEnough()) {
        return false;
      }
      binding.holder.overdraw(1, bytes, null);
    } else if (isTrusted && bytes >= AnyPid.HEAVY_BYTES) {
      binding.holder.overdraw(
          1, bytes, null); // An offer may be heavier than the room that is left.
    }
    hasAdmitted = true;
    admittedAt = router.engine.nanoTime();
    return true;
  }

  /** The same for messages that are each offered once: none may pass one that was refused. */
  boolean admitsInTurn(int bytes) {
    hasRefused = hasRefused || !admits(bytes);
    return !hasRefused;
  }

  /** How long to wait before asking again. */
  long pause() {
    return Math.clamp(stalledFor(), SHORTEST_PAUSE, LONGEST_PAUSE);
  }

  private boolean hasWaitedEnough() {
    isLifted |= stalledFor() > LONGEST_STALL;
    return isLifted;
  }

  private long stalledFor() {
    return router.engine.nanoTime() - admittedAt;
  }
}
