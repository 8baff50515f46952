package dev.troupe.process.runtime;

import dev.troupe.process.HeapShare;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.NodeId;
import java.security.SecureRandom;

/**
 * How one node runs its processes.
 *
 * @param workers how many processes run at once, apart from those that block or spin
 * @param mailbox the limit of a process that was spawned without one
 * @param mailboxBudgetBytes the bound on all mailboxes together
 */
public record EngineSettings(
    NodeId id, int workers, MailboxLimit mailbox, long mailboxBudgetBytes) {
  private static final long MIN_BUDGET_BYTES = 64 << 10;

  /** Checks the numbers. */
  public EngineSettings {
    if (workers < 1) {
      throw new IllegalArgumentException("A node needs at least 1 worker, not " + workers);
    }
    if (mailboxBudgetBytes < MIN_BUDGET_BYTES) {
      throw new IllegalArgumentException(
          "The mailbox budget must be at least 64 KiB, not " + mailboxBudgetBytes + " bytes");
    }
  }

  /** A worker for each core, and a quarter of the heap for mailboxes. */
  public static EngineSettings of(NodeId id) {
    Runtime jvm = Runtime.getRuntime();
    return new EngineSettings(
        id, jvm.availableProcessors(), MailboxLimit.DEFAULT, HeapShare.MAILBOXES.bytes());
  }

  /** The defaults, for a fresh incarnation of the node {@code name}. */
  public static EngineSettings named(String name) {
    return of(new NodeId(name, new SecureRandom().nextLong()));
  }

  /** These settings with another number of workers. */
  public EngineSettings withWorkers(int workers) {
    return new EngineSettings(id, workers, mailbox, mailboxBudgetBytes);
  }

  /** These settings with another default limit. */
  public EngineSettings withMailbox(MailboxLimit mailbox) {
    return new EngineSettings(id, workers, mailbox, mailboxBudgetBytes);
  }

  /** These settings with another budget. */
  public EngineSettings withMailboxBudget(long bytes) {
    return new EngineSettings(id, workers, mailbox, bytes);
  }
}
