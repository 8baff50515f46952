package dev.troupe.names.wire;

import dev.troupe.process.NodeId;
import java.util.List;

/**
 * A frame of the protocol. Leases and polls about them travel alone on the urgent lane; all else
 * travels in batches.
 */
public sealed interface NamesMessage {
  /**
   * Opens or extends a lease, by the shorter term if it {@code isBrief}. {@code sentAt} is by the
   * holder's clock, and only echoed.
   */
  record Renew(long lease, long sentAt, boolean isBrief) implements NamesMessage {}

  /** The replica, whose newest view is {@code view}, keeps the lease's grants for another term. */
  record Renewed(long lease, long sentAt, long view, boolean isBrief) implements NamesMessage {}

  /** The lease has run out, and its grants are void. */
  record Expired(long lease) implements NamesMessage {}

  /** Have the leases of all these nodes run out? {@code sentAt} is only echoed. */
  record LapsePoll(List<NodeId> nodes, long sentAt) implements NamesMessage {}

  /** They have. Otherwise the poll gets no answer. */
  record AllLapsed(long sentAt) implements NamesMessage {}

  /**
   * Questions and answers, in order. A stream has a {@code live} conversation and one for recovery,
   * and the batches of each are numbered from 1.
   */
  record Batch(boolean live, long number, List<Note> notes) implements NamesMessage {}

  /** The batches up to {@code number} have been handled. */
  record Receipt(boolean live, long number) implements NamesMessage {}

  /** One item of a batch. */
  sealed interface Note {}

  /** A question. One numbered 0 wants no answer. */
  record Asked(long number, NamesQuestion question) implements Note {}

  /** The answer to the question of that number. */
  record Answered(long number, NamesAnswer answer) implements Note {}
}
