package dev.troupe.cluster.remote;

import dev.troupe.process.schedule.Rank;
import dev.troupe.process.spi.Addressing;
import org.jspecify.annotations.Nullable;

/** What waits in {@link HeldFrames}. The fields that change are guarded by its lock. */
abstract sealed class HeldFrame {
  /** The sender of a signal that gives up no message when it is overdue. */
  static final long NOBODY = Long.MIN_VALUE;

  /** What a frame costs for each receiver, beside its content. */
  private static final int OVERHEAD_BYTES = 96;

  /** The number of the other node's process that it comes from. */
  final long sender;

  /** Rises in the order of arrival. */
  long serial;

  /** In how many receivers' queues it still stands. */
  int places;

  private @Nullable HeldFrame older;
  private @Nullable HeldFrame newer;

  private HeldFrame(long sender) {
    this.sender = sender;
  }

  /** Frames in the order of their arrival, linked through themselves so that nothing is hashed. */
  static final class Chain {
    private @Nullable HeldFrame oldest;
    private @Nullable HeldFrame newest;

    boolean isEmpty() {
      return oldest == null;
    }

    long oldestSerial() {
      return oldest == null ? Long.MAX_VALUE : oldest.serial;
    }

    void add(HeldFrame frame) {
      frame.older = newest;
      if (newest == null) {
        oldest = frame;
      } else {
        newest.newer = frame;
      }
      newest = frame;
    }

    void remove(HeldFrame frame) {
      if (frame.older == null) {
        oldest = frame.newer;
      } else {
        frame.older.newer = frame.newer;
      }
      if (frame.newer == null) {
        newest = frame.older;
      } else {
        frame.newer.older = frame.older;
      }
      frame.older = null;
      frame.newer = null;
    }

    void clear() {
      oldest = null;
      newest = null;
    }
  }

  /** A message, for one receiver or many. */
  static final class Message extends HeldFrame {
    static final long NO_CALL = Long.MIN_VALUE;

    private static final byte[] NOTHING = {};

    final Addressing addressing;
    final long[] receivers;

    /** The sender's, which the network's thread has while it reads the frame. */
    final int rank = Rank.current();

    /** If it is a reply, the number of the call. It keeps its place among the caller's messages. */
    private final long call;

    final long heldBytes;

    /** Empty if it was decoded as it arrived. */
    final byte[] encoded;

    /** Once it has been decoded, or found unreadable. */
    @Nullable Decoded decoded;

    private boolean isClaimed;

    /** One of {@code encoded} and {@code decoded} is null. */
    Message(
        Addressing addressing,
        long sender,
        long[] receivers,
        long call,
        byte @Nullable [] encoded,
        @Nullable Decoded decoded) {
      super(sender);
      this.addressing = addressing;
      this.receivers = receivers;
      this.call = call;
      this.encoded = encoded == null ? NOTHING : encoded;
      this.decoded = decoded;
      long bytes = decoded == null ? this.encoded.length : decoded.weight();
      heldBytes = bytes + (long) OVERHEAD_BYTES * receivers.length;
    }

    /** The pid that it is delivered to when its turn comes in a receiver's queue. */
    long addressee(long receiver) {
      return call == NO_CALL ? receiver : call;
    }

    /** Returns true if it has yet to be decoded, and nobody else has taken that on. */
    boolean claim() {
      boolean isFree = decoded == null && !isClaimed;
      isClaimed |= isFree;
      return isFree;
    }

    /** Ends a claim, with its result or without one. */
    void release(@Nullable Decoded result) {
      decoded = result;
      isClaimed = false;
    }
  }

  /** A step of this node's own, which must follow a receiver's messages however long they take. */
  static final class Barrier extends HeldFrame {
    final Runnable step;

    Barrier(Runnable step) {
      super(NOBODY);
      this.step = step;
    }
  }

  /** A control frame, as the step that carries it out. */
  static final class Signal extends HeldFrame {
    /** The receiver of a death, which is for whoever watches. */
    static final long EVERYBODY = Long.MIN_VALUE;

    final long receiver;
    final long deadline;
    final Runnable step;
    boolean isDone;

    Signal(long sender, long receiver, long deadline, Runnable step) {
      super(sender);
      this.receiver = receiver;
      this.deadline = deadline;
      this.step = step;
    }
  }
}
