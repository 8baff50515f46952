package dev.troupe.names;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Recipient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How the processes of one kind are kept.
 *
 * @param placement where first use starts one
 * @param maxRestarts how often one process may be restarted {@code within} any period; a start on
 *     another node does not count
 * @param idleTimeout stop one that has handled nothing for this long, or up to half as long again;
 *     null for never
 * @param rebalance hand a share to each node that joins the cluster
 * @param owner is told of each {@link Escalation} on this node; null to only log them
 * @param mailbox null for the node's default
 */
public record KeepAliveOptions(
    Placement placement,
    int maxRestarts,
    Duration within,
    @Nullable Duration idleTimeout,
    boolean rebalance,
    @Nullable Recipient<? super Escalation> owner,
    @Nullable MailboxLimit mailbox) {
  /** Placed by load, at most 3 restarts in 5 s, never idle, shared with new nodes. */
  public static final KeepAliveOptions DEFAULT =
      new KeepAliveOptions(Placement.BY_LOAD, 3, Duration.ofSeconds(5), null, true, null, null);

  /** These options, and a placement. */
  public KeepAliveOptions withPlacement(Placement placement) {
    return new KeepAliveOptions(
        placement, maxRestarts, within, idleTimeout, rebalance, owner, mailbox);
  }

  /** These options, and a limit for each process. */
  public KeepAliveOptions withRestartLimit(int maxRestarts, Duration within) {
    return new KeepAliveOptions(
        placement, maxRestarts, within, idleTimeout, rebalance, owner, mailbox);
  }

  /** These options, and a stop when idle. */
  public KeepAliveOptions withIdleTimeout(Duration idleTimeout) {
    return new KeepAliveOptions(
        placement, maxRestarts, within, idleTimeout, rebalance, owner, mailbox);
  }

  /** These options, but a process stays where it is when a node joins. */
  public KeepAliveOptions withoutRebalancing() {
    return new KeepAliveOptions(placement, maxRestarts, within, idleTimeout, false, owner, mailbox);
  }

  /** These options, and an owner. */
  public KeepAliveOptions withOwner(Recipient<? super Escalation> owner) {
    return new KeepAliveOptions(
        placement, maxRestarts, within, idleTimeout, rebalance, owner, mailbox);
  }

  /** These options, and a mailbox limit. */
  public KeepAliveOptions withMailbox(MailboxLimit mailbox) {
    return new KeepAliveOptions(
        placement, maxRestarts, within, idleTimeout, rebalance, owner, mailbox);
  }
}
