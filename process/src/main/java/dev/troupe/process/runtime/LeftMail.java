package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.HostingEngine;
import dev.troupe.process.spi.UnhandledMessage;
import dev.troupe.process.time.ProcessTiming;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What was sent by name to a process that is {@linkplain HostingEngine#cutShort cut short}.
 *
 * <p>Invariant: the process has begun to handle none of these messages, or has postponed them. It
 * nearly always stops between two handlers, and then none is missed. If it must be killed, its
 * killer gathers them after fixing its fate. The process takes an entry out of its mailbox before
 * it looks at its fate, so no message is both gathered and handled. But one that is in a receive at
 * that very instant can hide some.
 */
final class LeftMail implements Attachment, Supplier<List<UnhandledMessage>> {
  final Reason reason;
  private final Process<?> process;
  private final long ownStepsEndAt;
  private boolean hasLookedAhead;
  private @Nullable List<UnhandledMessage> gathered;

  LeftMail(Process<?> process, Reason reason) {
    this.process = process;
    this.reason = reason;
    ownStepsEndAt = process.engine.nanoTime() + ProcessTiming.LAST_STEPS.toNanos();
  }

  /** The process only. It may still finish the job in hand, but not keep its mail behind a loop. */
  boolean stopsBefore(MailboxEntry next) {
    if (next.isByName) {
      return true;
    }
    if (hasLookedAhead || process.engine.nanoTime() - ownStepsEndAt < 0) {
      return false;
    }
    hasLookedAhead = true;
    return process.unhandled().anyMatch(entry -> entry.isByName);
  }

  /** Call it before the mailbox is closed. The first call counts. */
  synchronized void gather() {
    if (gathered == null) {
      gathered =
          process
              .unhandled()
              .filter(entry -> entry.isByName)
              .distinct()
              .map(it -> new UnhandledMessage(it.content, it.bytes - MailboxEntry.OVERHEAD_BYTES))
              .toList();
    }
  }

  @Override
  public synchronized List<UnhandledMessage> get() {
    return gathered == null ? List.of() : gathered;
  }

  @Override
  public void release(Pid<?> pid, Reason reason) {}
}
