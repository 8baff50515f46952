package dev.troupe.process.runtime;

import dev.troupe.process.message.Traced;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskThread;
import org.jspecify.annotations.Nullable;

/**
 * A turn of a process that was idle, with the letter that woke it.
 *
 * <p>Such a letter never enters the mailbox. Storing a new object in an old one makes work for the
 * collector, and with a million different receivers a second that work was most of each pause.
 */
final class Handover implements Task {
  private final Mailbox<?> receiver;
  private @Nullable Letter letter;

  Handover(Mailbox<?> receiver, Letter letter) {
    this.receiver = receiver;
    this.letter = letter;
  }

  @Override
  public void run(TaskThread worker) {
    Letter first = letter;
    letter = null; // A busy run queue does not clear its slots.
    receiver.run(worker, first);
  }

  @Override
  public Object owner() {
    return receiver;
  }

  @Override
  public Class<?> kind() {
    return receiver.kind();
  }

  @Override
  public Class<?> subject() {
    return letter instanceof Letter first
        ? Traced.unwrap(first.content).getClass()
        : receiver.subject();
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
