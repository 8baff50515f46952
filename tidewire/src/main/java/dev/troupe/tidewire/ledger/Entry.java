package dev.troupe.tidewire.ledger;

/** One line of a ledger. Times are microseconds from the end of the warm-up. */
public sealed interface Entry {
  /** Entries with the same key are audited together. For most it is the room. */
  int key();

  /** What a client was told about a request. */
  enum Answer {
    /** Nothing, so far. */
    NONE,
    ACCEPTED,
    OVERLOADED,
    NOT_IN_ROOM,
    UNAVAILABLE,
    UNCONFIRMED;

    /** Whether the request certainly had no effect. */
    public boolean isRefusal() {
      return this == OVERLOADED || this == NOT_IN_ROOM || this == UNAVAILABLE;
    }
  }

  /** An entry about one user in one room. */
  sealed interface InRoom extends Entry {
    /** The room. */
    int room();

    /** The user. */
    int user();

    @Override
    default int key() {
      return room();
    }
  }

  /** Where a session ran, and whether an event made it slow. */
  record Seat(int node, boolean slow) {}

  /**
   * A post and its answer.
   *
   * @param session tells the sessions of one start of a node apart
   * @param answered when the answer came, or the run ended without one
   * @param number the room's, if it was accepted
   */
  record Post(
      int room,
      int user,
      Seat seat,
      int session,
      long due,
      long answered,
      Answer answer,
      Cause cause,
      long number)
      implements InRoom {}

  /**
   * A session was promised every post from {@code from} to {@code to}. It saw those numbered {@code
   * first} to {@code last}, which are 0 if it saw none.
   */
  record Stretch(
      int room, int user, Seat seat, long from, long to, long first, long last, Cause ended)
      implements InRoom {}

  /**
   * A session knew that it might miss posts.
   *
   * @param cause {@link Cause#NONE} if the room had not been live for this session yet
   * @param ended {@link Cause#NONE} if the room became live
   */
  record Outage(int room, int user, Seat seat, long from, long to, Cause cause, Cause ended)
      implements InRoom {}

  /** A session got a post of a room that it did not know. */
  record Stray(int room, int user, long at) implements InRoom {}

  /**
   * A join or a leave: entered before it is asked for, and again with its answer.
   *
   * @param answered when the answer came; the same as {@code asked} while there is none
   */
  record Change(int room, int user, boolean join, long asked, long answered, Answer answer)
      implements InRoom {}

  /** A process held the name numbered {@code key} for at least this time. */
  record Hold(int key, int node, long from, long to) implements Entry {}

  /** The write numbered {@code key} was acknowledged to a node, or else reached its subscriber. */
  record Probe(int key, int node, long at, boolean acknowledged) implements Entry {}
}
