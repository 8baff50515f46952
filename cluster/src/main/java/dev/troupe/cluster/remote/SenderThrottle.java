package dev.troupe.cluster.remote;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.Timing;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Wait;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the senders that fill a congested stream, and only those. A room with one member on a
 * silent node must go on serving the others, so each sender has an allowance for each spell of
 * congestion. Only when very many have drawn on theirs does everybody wait. But a slow link could
 * not carry so much in time, so heavy messages wait far sooner, unless the stream is silent.
 *
 * <p>While the other node is behind with decoding, a sender pauses briefly after each allowance. It
 * does not wait for that node to catch up, since one stuck constructor could then stop it for ever.
 *
 * <p>The network's thread ends each spell, and shares no lock with the senders for that.
 */
final class SenderThrottle {
  private static final long ALLOWANCE_BYTES = 256 << 10;
  private static final long ALL_ALLOWANCES_BYTES = 32 << 20;
  private static final long ALL_FOR_THE_HEAVY_BYTES = 1 << 20;
  private static final long HEAVY_BYTES = 16 << 10;

  private static final long PAUSE_NANOS = 5_000_000;
  private static final int MAX_SENDERS_COUNTED = 100_000;

  /** One spell of congestion, from the first frame that is sent in it until the stream clears. */
  private static final class Spell {
    final Map<Long, Long> drawn = new ConcurrentHashMap<>();
    final AtomicLong drawnByAll = new AtomicLong();

    /** It does not count against the others, or one huge message would make everybody wait. */
    final AtomicLong largestFrame = new AtomicLong();

    final WaitingSenders waiting = new WaitingSenders();

    void draw(long sender, long bytes) {
      drawn.merge(sender, bytes, Long::sum);
      largestFrame.accumulateAndGet(bytes, Math::max);
      drawnByAll.addAndGet(bytes);
    }

    long drawnByTheCrowd() {
      return drawnByAll.get() - largestFrame.get();
    }

    boolean isOverdrawn(long sender) {
      return drawnByTheCrowd() >= ALL_ALLOWANCES_BYTES
          || drawn.getOrDefault(sender, 0L) >= ALLOWANCE_BYTES;
    }
  }

  private final Stream stream;
  private final Executor workers;
  private final AtomicReference<@Nullable Spell> spell = new AtomicReference<>();

  /** What each sender has sent since its last pause; null unless the other node is behind. */
  private volatile @Nullable Map<Long, Long> sentSincePause;

  SenderThrottle(Stream stream, Executor workers) {
    this.workers = workers;
    this.stream = stream;
  }

  boolean isCongested() {
    return stream.isCongested(Lane.LIVE);
  }

  /** The process of this number has sent a frame, or if that is 0, the calling thread. */
  void count(long process, int bytes) {
    if (isCongested()) {
      currentSpell().draw(sender(process), bytes);
    }
    if (sentSincePause instanceof Map<Long, Long> sent) {
      sent.merge(sender(process), (long) bytes, Long::sum);
      if (sent.size() > MAX_SENDERS_COUNTED) {
        sent.clear();
      }
    }
  }

  /** Whether the stream is congested, and the calling thread has used up its allowance. */
  boolean holdsCallerBack() {
    return spellThatHoldsCaller() != null;
  }

  /** The same for a number as {@link #count} takes it, and a message of this weight. */
  boolean holdsBack(long process, long bytes) {
    return spell.get() instanceof Spell current
        && isCongested()
        && (current.isOverdrawn(sender(process)) || isTooHeavy(bytes, current));
  }

  /**
   * Before a send: blocks the calling thread until it may add to the stream. If senders waited only
   * afterwards, each of a crowd would add its message, whatever the backlog. All are woken
   * together, so each must look again. Every spell lets the first of them through, or ends with the
   * stream.
   */
  void awaitRoom(int bytes) {
    while (spell.get() instanceof Spell current && isCongested() && OwnThreads.mayHoldCaller()) {
      if (current.isOverdrawn(sender())) {
        if (!current.waiting.await(Timing.THROTTLED)) {
          return;
        }
      } else if (isTooHeavy(bytes, current)) {
        current.waiting.await(Timing.PING); // It must notice a silence.
      } else {
        return;
      }
    }
  }

  private boolean isTooHeavy(long bytes, Spell current) {
    return bytes >= HEAVY_BYTES
        && current.drawnByTheCrowd() >= ALL_FOR_THE_HEAVY_BYTES
        && !stream.isSilent();
  }

  /** Blocks the calling thread while the stream is congested, if it has used up its allowance. */
  void holdBack() {
    if (spellThatHoldsCaller() instanceof Spell current && OwnThreads.mayHoldCaller()) {
      current.waiting.await(Timing.THROTTLED);
    }
    if (sentSincePause instanceof Map<Long, Long> sent
        && sent.getOrDefault(sender(), 0L) >= ALLOWANCE_BYTES
        && OwnThreads.mayHoldCaller()) {
      sent.remove(sender());
      new Wait().await(PAUSE_NANOS);
    }
  }

  boolean isPeerBehind() {
    return sentSincePause != null;
  }

  void setPeerBehind(boolean behind) {
    sentSincePause = behind ? new ConcurrentHashMap<>() : null;
  }

  private @Nullable Spell spellThatHoldsCaller() {
    return spell.get() instanceof Spell current && isCongested() && current.isOverdrawn(sender())
        ? current
        : null;
  }

  private Spell currentSpell() {
    if (spell.get() instanceof Spell current) {
      return current;
    }
    var begun = new Spell();
    if (spell.compareAndExchange(null, begun) instanceof Spell rival) {
      return rival;
    }
    stream.whenClear(
        Lane.LIVE,
        () -> {
          spell.set(null);
          begun.waiting.release(workers);
        });
    return begun;
  }

  private static long sender() {
    return sender(Envelope.sender());
  }

  private static long sender(long process) {
    return process != 0 ? process : -Thread.currentThread().threadId();
  }
}
