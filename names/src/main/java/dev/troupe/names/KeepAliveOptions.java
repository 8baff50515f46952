package dev.troupe.names;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Recipient;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How the processes of one kind are kept.
 *
 * @param placement where first use starts one
 * @param limit on the restarts of each process. A start on another node is not a restart.
 * @param limitForAll on the restarts of all of the kind on one node. Past it, all are given up.
 *     Those that die of a lost node, through their links, count as one.
 * @param backoff how long a failed process stays down
 * @param idleTimeout stop one that has handled nothing for this long, or up to half as long again;
 *     null for never
 * @param rebalance hand a share to each node that joins the cluster, restarts or is well again
 * @param owner is told of each {@link Escalation} on this node; null to only log them
 * @param mailbox null for the node's default
 * @param stopTimeout how long the work of one that is moved or stopped may go without shrinking.
 *     After half of that it gets no more messages by name. After all of it, it stops with {@link
 *     Kept#UNFINISHED}, and 5 s later it is killed.
 * @param rest how long one that was given up cannot be used. It grows each time, and starts over
 *     once the process has run without a failure for as long as it last rested, and for the period
 *     of its limit.
 * @param revives one that was given up stays kept, and starts by itself after its rest
 * @param onDemand one whose node is lost, or whose cluster restarts, waits for its next use
 */
public record KeepAliveOptions(
    Placement placement,
    RestartLimit limit,
    RestartLimit limitForAll,
    Backoff backoff,
    @Nullable Duration idleTimeout,
    boolean rebalance,
    @Nullable Recipient<? super Escalation> owner,
    @Nullable MailboxLimit mailbox,
    Duration stopTimeout,
    Backoff rest,
    boolean revives,
    boolean onDemand) {
  /**
   * Placed by load and shared with new nodes; restarted at once, each up to 3 times in 5 s and all
   * together 10,000 times in 10 s; never stopped for being idle; given 30 s to finish their work;
   * resting for 5 s at first when given up, and for 5 minutes at most.
   */
  public static final KeepAliveOptions DEFAULT =
      new KeepAliveOptions(
          Placement.BY_LOAD,
          new RestartLimit(3, Duration.ofSeconds(5)),
          new RestartLimit(10_000, Duration.ofSeconds(10)),
          Backoff.NONE,
          null,
          true,
          null,
          null,
          Duration.ofSeconds(30),
          new Backoff(Duration.ofSeconds(5), Duration.ofMinutes(5), 0),
          false,
          false);

  /** Checks here what would otherwise fail later, inside the node. */
  public KeepAliveOptions {
    requireNonNull(placement, "placement");
    requireNonNull(limit, "limit");
    requireNonNull(limitForAll, "limitForAll");
    requireNonNull(backoff, "backoff");
    requireNonNull(rest, "rest");
    if (!requireNonNull(stopTimeout, "stopTimeout").isPositive()) {
      throw new IllegalArgumentException("A stop timeout must be positive, not " + stopTimeout);
    }
    if (idleTimeout != null && idleTimeout.compareTo(Duration.ofMillis(10)) < 0) {
      throw new IllegalArgumentException(
          "An idle timeout must be 10 ms or more, not " + idleTimeout);
    }
  }

  /** These options, and a placement. */
  public KeepAliveOptions withPlacement(Placement placement) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /** These options, and a limit for each process. */
  public KeepAliveOptions withRestartLimit(RestartLimit limit) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /** These options, and a limit for all on one node. */
  public KeepAliveOptions withLimitForAll(RestartLimit limitForAll) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /**
   * These options, and a wait before each restart.
   *
   * <p>With it, a short outage of something that the process needs does not use up its limit; that
   * gain was not measured. It is off by default because it delays every restart, and can let a
   * process fail for ever within its limit. Use it for a process that depends on a database or the
   * like ({@code journal/supervising-many-children.md}).
   */
  public KeepAliveOptions withBackoff(Backoff backoff) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /**
   * These options, and a stop when idle.
   *
   * <p>It frees the memory of processes that nobody uses; that gain was not measured. It is off by
   * default because a stopped process loses what it has not saved, and its next use waits for a
   * start. Use it for a kind with many ids that are seldom used ({@code
   * journal/finishing-before-a-move.md}).
   */
  public KeepAliveOptions withIdleTimeout(Duration idleTimeout) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /**
   * These options, but a process stays where it is when a node joins or restarts.
   *
   * <p>It spares the moves; that gain was not measured. It is not the default because a new node
   * would get no share of what already runs. Use it for processes that are placed on purpose, or
   * are dear to move ({@code journal/bringing-processes-back.md}).
   */
  public KeepAliveOptions withoutRebalancing() {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        false,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /** These options, and an owner. */
  public KeepAliveOptions withOwner(Recipient<? super Escalation> owner) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /** These options, and a time in which to finish the work before a move or a stop. */
  public KeepAliveOptions withStopTimeout(Duration stopTimeout) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /** These options, and a rest for a process that was given up. */
  public KeepAliveOptions withRest(Backoff rest) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }

  /**
   * These options, but one that was given up starts by itself after its rest, as a singleton does,
   * or on another node if its own is lost meanwhile.
   *
   * <p>With it, a process that nobody sends to is never forgotten. It is off by default because one
   * that always fails is then tried for ever, though nobody needs it. Use it for processes that
   * work unasked ({@code
   * journal/bugs/L8-a-list-of-members-lacks-someone-during-a-long-recovery.md}).
   */
  public KeepAliveOptions withRevival() {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        true,
        onDemand);
  }

  /**
   * These options, but a process that is lost with its node, or in a restart of the whole cluster,
   * starts again only when it is used. Its topic serves subscribers meanwhile.
   *
   * <p>Its start then needs no write, and a recovery spends next to nothing on it. It is off by
   * default because a process that works unasked would stay down. Use it for a large kind that only
   * answers messages ({@code journal/quiet-rooms.md}).
   */
  public KeepAliveOptions withStartOnDemand() {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        true);
  }

  /** These options, and a mailbox limit. */
  public KeepAliveOptions withMailbox(MailboxLimit mailbox) {
    return new KeepAliveOptions(
        placement,
        limit,
        limitForAll,
        backoff,
        idleTimeout,
        rebalance,
        owner,
        mailbox,
        stopTimeout,
        rest,
        revives,
        onDemand);
  }
}
