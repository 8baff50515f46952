package dev.troupe.state;

/** How a {@link Write} ended. */
public sealed interface WriteOutcome {
  /** It is synced to the disks of three nodes. */
  record Acknowledged() implements WriteOutcome {}

  /** It is stored nowhere, and never will be. */
  record Refused(Why why, String detail) implements WriteOutcome {}

  /** It may take effect, now or later, or never. {@link Write#retry} settles that. */
  record Unknown(String detail) implements WriteOutcome {}

  /** Why a write was refused. */
  enum Why {
    /**
     * Too few nodes are in reach, or they answer too slowly; or, for a removal, no home of the key
     * is in reach. Try again later.
     */
    UNAVAILABLE,
    /** This node has too many writes in flight. Try again when some have ended. */
    OVERLOADED,
    /**
     * The key holds another type, or a class that is not registered, or a field has another type.
     */
    WRONG_TYPE,
    /**
     * A register holds fields or constants that only another version of the application knows, and
     * the new value has no place for them. See {@link SharedRegister#set}. Or the element or key
     * stands for several stored ones, which only another version can tell apart.
     */
    UNKNOWN_PARTS,
    /** The write exceeds one of the limits in {@link State}. */
    TOO_LARGE,
    /** The kept process that made it has lost its name, or has ended before a retry. */
    SUPERSEDED
  }
}
