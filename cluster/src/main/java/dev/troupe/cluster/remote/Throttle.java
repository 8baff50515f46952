package dev.troupe.cluster.remote;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Wait;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the senders that fill a congested stream, and only those. A room with one member on a
 * silent node must go on serving the others, so each sender has an allowance for each spell of
 * congestion. Only when very many have drawn on theirs does everybody wait.
 *
 * <p>While the other node is behind with decoding, a sender pauses briefly after each allowance. It
 * does not wait for that node to catch up, since one stuck constructor could then stop it for ever.
 */
final class Throttle {
  private static final long ALLOWANCE_BYTES = 256 << 10;
  private static final long ALL_ALLOWANCES_BYTES = 32 << 20;

  /** A stream that stays congested ends well before this. */
  private static final long LONGEST_WAIT_NANOS = 10_000_000_000L;

  private static final long PAUSE_NANOS = 5_000_000;
  private static final int MAX_SENDERS_COUNTED = 100_000;

  private final Stream stream;

  /** What each sender has sent since its last pause; null unless the other node is behind. */
  private volatile @Nullable Map<Long, Long> sentSincePause;

  // Guarded by this.
  private Map<Long, Long> drawn = new HashMap<>();
  private long drawnByAll;

  Throttle(Stream stream) {
    this.stream = stream;
  }

  boolean isCongested() {
    return stream.isCongested(Lane.LIVE);
  }

  /** The calling thread has sent a frame. */
  void count(int bytes) {
    if (isCongested() && draw(sender(), Math.min(bytes, ALLOWANCE_BYTES))) {
      stream.whenClear(Lane.LIVE, this::forgive);
    }
    if (sentSincePause instanceof Map<Long, Long> sent) {
      sent.merge(sender(), (long) bytes, Long::sum);
      if (sent.size() > MAX_SENDERS_COUNTED) {
        sent.clear();
      }
    }
  }

  /** Whether the stream is congested, and the calling thread has used up its allowance. */
  boolean holdsCallerBack() {
    return isCongested() && isOverdrawn(sender());
  }

  /** Blocks the calling thread while the stream is congested, if it has used up its allowance. */
  void holdBack() {
    if (holdsCallerBack() && OwnThreads.mayHoldCaller()) {
      Wait wait = new Wait();
      stream.whenClear(Lane.LIVE, wait::open);
      wait.await(LONGEST_WAIT_NANOS);
    }
    if (sentSincePause instanceof Map<Long, Long> sent
        && sent.getOrDefault(sender(), 0L) >= ALLOWANCE_BYTES
        && OwnThreads.mayHoldCaller()) {
      sent.remove(sender());
      new Wait().await(PAUSE_NANOS);
    }
  }

  void setPeerBehind(boolean behind) {
    sentSincePause = behind ? new ConcurrentHashMap<>() : null;
  }

  /** Returns whether this begins a spell. */
  private synchronized boolean draw(long sender, long bytes) {
    drawn.merge(sender, bytes, Long::sum);
    drawnByAll += bytes;
    return drawnByAll == bytes;
  }

  private synchronized boolean isOverdrawn(long sender) {
    return drawnByAll >= ALL_ALLOWANCES_BYTES || drawn.getOrDefault(sender, 0L) >= ALLOWANCE_BYTES;
  }

  private synchronized void forgive() {
    drawn = new HashMap<>();
    drawnByAll = 0;
  }

  private static long sender() {
    long process = Envelope.sender();
    return process != 0 ? process : -Thread.currentThread().threadId();
  }
}
