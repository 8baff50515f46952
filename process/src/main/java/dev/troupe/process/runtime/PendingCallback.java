package dev.troupe.process.runtime;

import dev.troupe.process.spi.MailboxTask;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The callback of an {@code ask} or {@code onComplete}, which counts as work until it has run. */
final class PendingCallback implements MailboxTask {
  /** Whether it is that of an {@code ask}, and so has a place among the replier's messages. */
  final boolean isReply;

  private final Process<?> process;
  private @Nullable MailboxTask body;
  private boolean counted;
  private boolean isIdleWork;

  PendingCallback(Process<?> process, boolean isReply) {
    this.process = process;
    this.isReply = isReply;
  }

  /** On the process's thread, once it is certain that {@link #post} will be called. */
  void count() {
    counted = true;
    process.pendingCallbacks++;
    isIdleWork = process.isInIdleWork();
    if (isIdleWork) {
      process.pendingActions().idleCallbacks++;
    }
  }

  /** From any thread. */
  void post(MailboxTask body) {
    this.body = body;
    MailboxEntry entry = MailboxEntry.notice(this);
    if (isReply || Turn.ofCaller().process != process || !process.takesAhead(entry)) {
      process.post(entry);
    }
  }

  @Override
  public void run() throws Exception {
    if (counted) {
      process.pendingCallbacks--;
    }
    if (isIdleWork) {
      process.pendingActions().idleCallbacks--;
      process.pendingActions().inIdleWork = true;
    }
    Objects.requireNonNull(body).run();
  }
}
