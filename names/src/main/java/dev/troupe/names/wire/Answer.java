package dev.troupe.names.wire;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.stream.IntStream;

/** The answer to a {@link Question}. */
public sealed interface Answer {
  /** The answers that need no detail. Their order is part of the protocol. */
  enum Plain implements Answer {
    /** Done. For a claim: granted, and the replica did not know the name. */
    YES,
    /** Granted; the process was affirmed under this group, and the replica has heard of no stop. */
    KNOWN,
    /** As {@link #KNOWN}, but under another group. */
    KNOWN_ONCE,
    /** Refused, or not here. */
    NO,
    /** The name is held here, but its process is starting, restarting or stopping. */
    BUSY,
    /** The peer cannot say, or its stream has ended. */
    UNSURE
  }

  /** A byte for each plea of a petition: the ordinal of a {@link Plain}. */
  record Rulings(Bytes each) implements Answer {
    private static final Plain[] PLAIN = Plain.values();

    public Plain get(int index) {
      return PLAIN[each.get(index)];
    }

    @Override
    public String toString() {
      return IntStream.range(0, each.length()).mapToObj(this::get).toList().toString();
    }
  }

  /** A replica has granted the name to {@code node}. */
  record GrantedTo(NodeId node) implements Answer {}

  /**
   * A replica, in its {@code view}, has granted the name to nobody. An orphan's process should be
   * running.
   */
  record Free(boolean orphan, long view) implements Answer {}

  /** A replica's fencing token. */
  record Token(long value) implements Answer {}

  /** The answering node's process of this number holds the name. */
  record Here(long process) implements Answer {}

  /** As {@link Here}, but it is finishing its work, and takes only what that may depend on. */
  record Leaving(long process) implements Answer {}

  /** Ask that node instead. */
  record Elsewhere(NodeId node) implements Answer {}

  /** The process exceeded its restart limit, and is down. */
  record GivenUp(Reason reason) implements Answer {}
}
