package dev.troupe.process.runtime;

import dev.troupe.process.spi.Attachment;
import dev.troupe.process.time.ProcessTiming;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far mailboxes may go past their limits, for messages that the runtime has made wait and now
 * delivers all at once. Such a burst says nothing of whether the receiver keeps up, so it must not
 * end it. Thread-safe.
 *
 * <p>Invariant: a mailbox's overdraft is no more than the messages that were announced for it, and
 * weighs 128 MiB or a quarter of the node's budget at most. It shrinks as the mailbox empties, and
 * ends once that is below its high mark. A process that {@linkplain Attachment#awaitsStart awaits
 * its start} has that most unannounced, and on top of it whatever it inherits. The node's budget
 * counts these messages like any others.
 */
final class Overdrafts {
  private static final long MOST_BYTES = 128 << 20;

  private record Amount(long messages, long bytes) {
    static final Amount NONE = new Amount(0, 0);

    Amount plus(Amount more) {
      return new Amount(messages + more.messages, bytes + more.bytes);
    }
  }

  /** The {@code recent} part was granted since the last review, and may still be on its way. */
  private record Account(Amount older, Amount recent) {
    static final Account NONE = new Account(Amount.NONE, Amount.NONE);

    Amount total() {
      return older.plus(recent);
    }
  }

  private final EngineCore engine;
  private final long mostBytes;

  /** Changed only under this object's lock. */
  private final Map<Mailbox<?>, Account> accounts = new ConcurrentHashMap<>();

  /** The weight of what unstarted processes have inherited. Changed under the same lock. */
  private final Map<Mailbox<?>, Long> inherited = new ConcurrentHashMap<>();

  Overdrafts(EngineCore engine, long budgetBytes) {
    this.engine = engine;
    mostBytes = Math.min(MOST_BYTES, budgetBytes / 4);
  }

  /** Makes room for all of these messages, or for none. */
  synchronized void grant(Mailbox<?> mailbox, int messages, long bytes) {
    var asked = new Amount(messages, bytes + (long) messages * MailboxEntry.OVERHEAD_BYTES);
    Account account = accounts.getOrDefault(mailbox, Account.NONE);
    if (account.total().plus(asked).bytes > mostBytes) {
      return;
    }
    if (isUnused()) {
      reviewLater();
    }
    accounts.put(mailbox, new Account(account.older, account.recent.plus(asked)));
  }

  /** A message of this weight, which had its place in a predecessor's mailbox, follows now. */
  synchronized void inherit(Mailbox<?> mailbox, int bytes) {
    if (isUnused()) {
      reviewLater();
    }
    inherited.merge(mailbox, (long) bytes, Long::sum);
  }

  /** Replaces a mailbox's overdraft with one for all that it holds now. */
  synchronized void grantBacklog(Mailbox<?> mailbox) {
    if (isUnused()) {
      reviewLater();
    }
    Amount held = new Amount(mailbox.backlog(), Math.min(mostFor(mailbox), mailbox.backlogBytes()));
    accounts.put(mailbox, new Account(Amount.NONE, held));
  }

  /** Whether a mailbox may be past its limit by so much. */
  boolean covers(Mailbox<?> mailbox, long messages, long bytes) {
    if (awaitsStart(mailbox)) {
      return bytes <= mostFor(mailbox);
    }
    Amount granted = accounts.getOrDefault(mailbox, Account.NONE).total();
    return messages <= granted.messages && bytes <= granted.bytes;
  }

  private long mostFor(Mailbox<?> mailbox) {
    return mostBytes + inherited.getOrDefault(mailbox, 0L);
  }

  private static boolean awaitsStart(Mailbox<?> mailbox) {
    return mailbox instanceof ProcessLifecycle<?> process
        && process.attachments().stream().anyMatch(Attachment::awaitsStart);
  }

  private boolean isUnused() {
    return accounts.isEmpty() && inherited.isEmpty();
  }

  private synchronized void review() {
    inherited.keySet().removeIf(mailbox -> !awaitsStart(mailbox));
    accounts.replaceAll(
        (mailbox, account) ->
            new Account(stillUsed(mailbox, account.older).plus(account.recent), Amount.NONE));
    accounts.values().removeIf(Account.NONE::equals);
    if (!isUnused()) {
      reviewLater();
    }
  }

  private static Amount stillUsed(Mailbox<?> mailbox, Amount granted) {
    return mailbox.isCongested()
        ? new Amount(
            Math.min(granted.messages, mailbox.backlog()),
            Math.min(granted.bytes, mailbox.backlogBytes()))
        : Amount.NONE;
  }

  private void reviewLater() {
    engine.clock.after(ProcessTiming.OVERDRAFT.toNanos(), () -> engine.execute(this::review));
  }
}
