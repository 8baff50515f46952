package dev.troupe.process.runtime;

import dev.troupe.process.message.Traced;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.schedule.WorkDate;
import org.jspecify.annotations.Nullable;

/**
 * A turn of a process that was idle, with the mailbox entry that woke it.
 *
 * <p>Such a mailbox entry never enters the mailbox. Storing a new object in an old one makes work
 * for the collector, and with a million different receivers a second that work was most of each
 * pause.
 */
final class DirectTurn implements Task {
  private final Mailbox<?> receiver;
  private @Nullable MailboxEntry entry;

  DirectTurn(Mailbox<?> receiver, MailboxEntry entry) {
    this.receiver = receiver;
    this.entry = entry;
  }

  @Override
  public void run(TaskThread worker) {
    MailboxEntry first = entry;
    entry = null; // A busy run queue does not clear its slots.
    receiver.run(worker, first);
  }

  @Override
  public Object owner() {
    return receiver;
  }

  @Override
  public int owedSince() {
    return entry instanceof MailboxEntry first
        ? WorkDate.older(receiver.excused(first.date), receiver.owedSince())
        : WorkDate.NONE;
  }

  @Override
  public Class<?> kind() {
    return receiver.kind();
  }

  @Override
  public Class<?> subject() {
    return entry instanceof MailboxEntry first
        ? Traced.unwrap(first.content).getClass()
        : receiver.subject();
  }

  @Override
  public void excuseUntil(int date) {
    receiver.excuseUntil(date);
  }

  @Override
  public boolean isSlow() {
    return receiver.isSlow();
  }

  @Override
  public void setSlow(boolean slow) {
    receiver.setSlow(slow);
  }
}
