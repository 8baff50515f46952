package dev.troupe.topics.relay;

import dev.troupe.process.runtime.MailboxFit;
import dev.troupe.process.spi.AnyPid;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends only what a mailbox has room for. Several relays may look at one mailbox at the same
 * moment, so each also counts the heavy messages that the others are about to send. Thread-safe.
 */
final class Mailboxes {
  /** Lighter messages fit into what is left for other senders. */
  private static final int HEAVY_BYTES = 4 << 10;

  private final AtomicLong underWay = new AtomicLong();

  /** If the answer is {@link MailboxFit#NOW}, send the message and then call {@link #release}. */
  MailboxFit claim(AnyPid<?> process, int bytes) {
    if (bytes < HEAVY_BYTES) {
      return MailboxFit.of(process, bytes);
    }
    MailboxFit fit = MailboxFit.of(process, underWay.addAndGet(bytes));
    if (fit != MailboxFit.NOW) {
      release(bytes);
    }
    return fit == MailboxFit.NEVER && MailboxFit.of(process, bytes) != MailboxFit.NEVER
        ? MailboxFit.LATER
        : fit;
  }

  void release(int bytes) {
    if (bytes >= HEAVY_BYTES) {
      underWay.addAndGet(-bytes);
    }
  }
}
