package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import org.jspecify.annotations.Nullable;

/**
 * A promise that a process acts on no {@link StopRequest} until it has handled the messages that
 * are being fetched for it. Another thread makes it, since the process may be in a long handler.
 *
 * <p>It is attached at once, and counts as a callback from when the process comes to it in its
 * mailbox. The process's lock orders it against a decision to stop: whichever is second gives way.
 */
final class Stay implements Attachment {
  private final PendingCallback callback;

  private Stay(Process<?> process) {
    callback = new PendingCallback(process, true);
  }

  /** Returns null if the process is dead, or is deciding to stop just now. */
  static @Nullable Stay begin(Process<?> process) {
    var stay = new Stay(process);
    synchronized (process) {
      if (process.isActingOnStopRequest() || !process.attach(stay)) {
        return null;
      }
    }
    Errand reached =
        () -> {
          stay.callback.count();
          process.detach(stay);
        };
    process.post(Letter.notice(reached));
    return stay;
  }

  /** Whether the process has one that it has yet to come to. Hold its lock. */
  static boolean holds(Process<?> process) {
    return process.attachments().stream().anyMatch(Stay.class::isInstance);
  }

  /** The process may stop once it has handled what is in its mailbox now. */
  void end() {
    callback.post(() -> {});
  }

  @Override
  public void release(Pid<?> pid, Reason reason) {}
}
