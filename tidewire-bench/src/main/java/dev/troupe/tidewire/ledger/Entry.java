package dev.troupe.tidewire.ledger;

import java.util.List;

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
    UNCONFIRMED,
    /** Nothing, since the session of a join or a leave has ended. It may have taken effect. */
    CLOSED,
    /** The room no longer has every key since the position that the post brought. */
    TOO_LATE;

    /** Whether the request certainly had no effect. */
    public boolean isRefusal() {
      return this == OVERLOADED || this == NOT_IN_ROOM || this == UNAVAILABLE || this == TOO_LATE;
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

  /**
   * Which of a user's clients it is, and where it was.
   *
   * @param device from 0 up to the user's number of sessions. It stays the same on a new node.
   * @param slow whether an event makes it a slow receiver at some time
   */
  record Seat(int node, int device, boolean slow) {}

  /**
   * A post, and how its attempts ended.
   *
   * @param connection which of its client's connections made the last attempt
   * @param answered when the last answer came, or the poster gave up
   * @param answer the last one
   * @param epoch with {@code offset} its position, if it was accepted
   */
  record Post(
      int room,
      int user,
      Seat seat,
      int connection,
      long due,
      long answered,
      Answer answer,
      Setback setback,
      long epoch,
      long offset)
      implements InRoom {}

  /**
   * What kept a post from being accepted at once.
   *
   * @param delayed whether it was sent more than once, or had to wait for a sign-in
   * @param inDoubt whether an attempt may have taken effect without being confirmed
   * @param first the first answer other than acceptance; {@link Answer#NONE} if there was none
   * @param cause the reason that was given with that answer
   */
  record Setback(boolean delayed, boolean inDoubt, Answer first, Cause cause) {
    /** The first attempt was accepted. */
    public static final Setback NONE = new Setback(false, false, Answer.NONE, Cause.NONE);
  }

  /**
   * A time in which a client's state in a room did not change. One stretch's {@code ended} is the
   * next one's {@code began}, also on another node. A stretch that began with {@link Cause#LIVE} is
   * a promise of every post; in the others the client waits or catches up.
   *
   * @param after the client got the posts of {@code epoch} after this offset, up to {@code last}.
   *     Both are {@link #NO_OFFSET} if it had no position yet.
   */
  record Stretch(
      int room,
      int user,
      Seat seat,
      long from,
      long to,
      long epoch,
      long after,
      long last,
      Cause began,
      Cause ended)
      implements InRoom {
    /** Stands for the offset of a client that has no position. */
    public static final long NO_OFFSET = -1;

    /** Whether the client had caught up, and had not been told otherwise since. */
    public boolean isLive() {
      return began == Cause.LIVE;
    }
  }

  /** A post reached a live client more than 5 s after it was due. */
  record Late(int room, int user, Seat seat, long epoch, long offset, long at) implements InRoom {}

  /**
   * A client that was at {@code after} went on with the post at {@code next}, which does not follow
   * it, and was told of no gap.
   *
   * @param after {@link Stretch#NO_OFFSET} if it was in another epoch
   */
  record Jump(int room, int user, long epoch, long after, long next, long at) implements InRoom {}

  /** A room's whole history, oldest first, as it was read back after the run. */
  record Stored(int key, List<StoredPost> posts) implements Entry {}

  /**
   * One post of a history.
   *
   * @param tag tells it from its author's other posts, and is the same in every attempt
   * @param intact whether the tag vouches for its room, author and text
   */
  record StoredPost(long epoch, long offset, int user, long due, long tag, boolean intact) {}

  /** A sign-in that took over a second, from the session's start until all its rooms were live. */
  record SlowSignIn(int user, Seat seat, long from, long to) implements Entry {
    @Override
    public int key() {
      return user;
    }
  }

  /** A session lived and had signed in for this time, and a watcher had yet to count it. */
  record Uncounted(int key, Seat seat, long from, long to) implements Entry {}

  /**
   * A user asked who is in a room, and was told {@code users}, the first of {@code total}.
   *
   * @param complete whether it was told that nobody is missing
   */
  record Listing(
      int room,
      int user,
      long asked,
      long answered,
      int total,
      boolean complete,
      List<Integer> users)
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

  /** The node numbered {@code key} found a loss on record in a view, as the survivors read back. */
  record LossOnRecord(int key, int view) implements Entry {}

  /** A process held the name numbered {@code key} for at least this time. */
  record Hold(int key, int node, long from, long to) implements Entry {}

  /** The write numbered {@code key} was acknowledged to a node, or else reached its subscriber. */
  record Probe(int key, int node, long at, boolean acknowledged) implements Entry {}
}
