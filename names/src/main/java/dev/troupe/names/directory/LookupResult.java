package dev.troupe.names.directory;

import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a search for a name's holder found. */
public sealed interface LookupResult {
  /** The node that has the name, if one was found. */
  default Optional<NodeId> host() {
    return switch (this) {
      case Found found -> Optional.of(found.node());
      case Leaving leaving -> Optional.of(leaving.holder().node());
      case Busy busy -> Optional.of(busy.node());
      case Dormant dormant -> Optional.of(dormant.node());
      case GivenUp givenUp -> Optional.of(givenUp.node());
      case Reported reported -> Optional.of(reported.node());
      case Vacant _, Unsure _ -> Optional.empty();
    };
  }

  /** The holder, as its node has confirmed. */
  record Found(NodeId node, long process) implements LookupResult {}

  /** The holder is finishing its work, and takes only the messages that this may depend on. */
  record Leaving(Found holder) implements LookupResult {}

  /**
   * That node has the name, but no process to offer just now.
   *
   * @param hasSuccessor whether senders may have the pid of the next process already
   */
  record Busy(NodeId node, boolean hasSuccessor) implements LookupResult {}

  /** That node keeps the name for its resource, and runs no process under it. */
  record Dormant(NodeId node) implements LookupResult {}

  /** That node has the name of a kept process which exceeded its restart limit. */
  record GivenUp(NodeId node, Reason reason) implements LookupResult {}

  /** A replica has granted the name to that node, which has not been asked whether it holds it. */
  record Reported(NodeId node) implements LookupResult {}

  /**
   * A majority knows of no holder.
   *
   * @param orphan whether it is a kept process that should be running
   * @param certain false if they answered so slowly that a holder could have traded some of its
   *     seats for others meanwhile, or if a kept process may be on its way to a node that has a
   *     grant. That is still reason enough to claim the name.
   */
  record Vacant(boolean orphan, boolean certain) implements LookupResult {}

  /**
   * Too few nodes answered.
   *
   * @param lostHolder a node that has the name according to a replica, but to which there is no
   *     stream
   * @param lapsesAt when its lease ends unless it is renewed, by the RPC layer's clock
   */
  record Unsure(@Nullable NodeId lostHolder, long lapsesAt) implements LookupResult {
    public Unsure() {
      this(null, 0);
    }
  }
}
