package dev.troupe.process;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Something that takes messages: a {@link Pid} or a name. Usable from any thread.
 *
 * <p>Messages must be deeply immutable: records, enums, strings, boxed numbers, {@link Bytes},
 * pids, and immutable collections of these. Anything else throws {@link InvalidMessageException} in
 * the sender.
 */
public interface Recipient<M> {
  /**
   * Sends without waiting. Sending to a dead process succeeds and does nothing. A receiver whose
   * mailbox is full dies with {@link Reason#MAILBOX_OVERFLOW}. Only a sender that outruns the whole
   * node, or the way to another, is held back for a moment.
   */
  void send(M message);

  /**
   * Sends, unless the receiver is past its mailbox's high mark or the way to its node is congested.
   * Nor does it send to a local mailbox what would not fit. Returns whether it was sent. It may
   * wait a round trip to learn that from another node.
   *
   * <p>It works across nodes too, if the mailbox has room for four messages from each sending node.
   * A plain {@code send} waits only when all mailboxes of the node are full, or when its sender is
   * filling a congested connection.
   */
  default boolean offer(M message) {
    return offer(message, Duration.ZERO);
  }

  /** Like {@link #offer(Object)}, but waits up to {@code patience} for the receiver to catch up. */
  boolean offer(M message, Duration patience);

  /**
   * Sends a request and blocks until the reply. A reply after the timeout is dropped; the request
   * is not cancelled.
   *
   * @param request makes the request from a pid that admits one reply
   * @throws CallFailedException on a timeout, or if the receiver is dead, dies or is unreachable.
   *     Also if the caller is a plain thread and is interrupted; it then stays interrupted.
   */
  <R> R call(Function<Pid<R>, ? extends M> request, Duration timeout);

  /**
   * Like {@link #call}, without blocking. A process passes the result to {@link Context#onComplete}
   * or uses {@link Context#ask}. Stages added to the future must not block, since they may run on
   * the replier's thread.
   */
  <R> CompletableFuture<R> ask(Function<Pid<R>, ? extends M> request, Duration timeout);
}
