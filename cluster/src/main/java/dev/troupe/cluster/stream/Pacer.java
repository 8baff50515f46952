package dev.troupe.cluster.stream;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Decides when a stream flushes: as soon as asked, or on a beat of 1 to 10 ms.
 *
 * <p>A packet costs far more than a frame, so a busy stream is cheaper on the beat. But senders who
 * wait for each answer are merely slowed by it. The two cannot be told apart from outside, so a
 * busy stream tries the beat for a tick, and keeps it only if about as many bytes pass as before.
 *
 * <p>While its node recovers from a fault it keeps to a longer beat without a trial. Packets and
 * the wake-ups that they cause take a third of a busy node's CPU, and the recovery gets what is
 * left.
 */
final class Pacer {
  /** The beat grows by a millisecond for so many streams, which bounds a busy node's packets. */
  private static final int STREAMS_A_MILLISECOND = 5;

  private static final int LONGEST_BEAT_MILLIS = 10;

  /** A round then has three packets or more, and a hop takes a fifth longer. */
  private static final int READS_A_BEAT = 5;

  private static final int STREAMS_FOR_READING_IN_ROUNDS = 3 * READS_A_BEAT;

  /** A post takes four hops, and admission's probe two, which must stay below its target. */
  private static final long BEAT_IN_A_RECOVERY = 5 * Timing.MILLISECOND;

  private static final int TICKS_AFTER_A_RECOVERY = 4;

  /** With fewer flushes than this in a beat there is little to save. */
  private static final int BUSY_FLUSHES_PER_BEAT = 4;

  /**
   * So many flushes in each millisecond take half a core, with what they wake. Among several
   * streams its share of this is enough, or one flush a beat.
   */
  private static final int BUSY_FLUSHES_OF_A_NODE = 6;

  /** A trial that has cost half the rate by this beat is not worth a whole tick. */
  private static final int EARLY_VERDICT_BEATS = 6;

  private static final double TOLERATED_RATE = 0.75;

  /** For each millisecond of the beat, since a tick without a longer one makes more packets. */
  private static final int TICKS_BEFORE_RECHECK = 60;

  /** One slow tick is more likely a pause on either node than senders who wait for the beat. */
  private static final int SLOW_TICKS_BEFORE_LEAVING = 3;

  private static final int LONGEST_REST_TICKS = 60;

  private final Network network;
  private final LongSupplier bytesPassed;
  private final Runnable flush;
  private final Runnable step = this::step;
  private final Runnable onTheBeat;

  /** Stays set while on the beat, so that senders have no thread to wake. */
  private final AtomicBoolean stepComing = new AtomicBoolean();

  private long beat = Timing.MILLISECOND;
  private boolean onBeat;
  private int beats;
  private long ticksInState;
  private int restTicks;
  private int slowTicks;
  private int recoveryTicks;
  private double rateOffBeat;
  private long tickedAt;
  private long bytesAtTick;
  private long flushesAtTick;

  /**
   * @param bytesPassed the stream's total, in both directions
   * @param flush runs on the network's thread, also when there may be nothing to do
   */
  Pacer(Network network, BeatHolds holds, LongSupplier bytesPassed, Runnable flush) {
    this.network = network;
    this.bytesPassed = bytesPassed;
    this.flush = flush;
    onTheBeat = () -> holds.whenFree(step);
    tickedAt = network.nanoTime();
  }

  /**
   * The nanoseconds between beats, for a node with so many streams. One that is short of cores
   * loses more time to its packets than it would by waiting for the next.
   */
  static long beatAmong(int streams, boolean isShortOfCores) {
    int usual = Math.max(1, streams / STREAMS_A_MILLISECOND);
    int millis = isShortOfCores ? 3 * usual - 1 : usual;
    return Math.min(millis, LONGEST_BEAT_MILLIS) * Timing.MILLISECOND;
  }

  /**
   * The nanoseconds between reads of the sockets, or 0 if each packet is read as it comes. Each
   * read wakes several threads, and the packets of many peers come one by one.
   */
  static long readPeriodAmong(int streamsOnBeat, long beat) {
    return streamsOnBeat >= STREAMS_FOR_READING_IN_ROUNDS ? beat / READS_A_BEAT : 0;
  }

  /** Asks for a flush. Any thread. */
  void request() {
    if (!stepComing.get() && stepComing.compareAndSet(false, true)) {
      network.execute(step);
    }
  }

  private void step() {
    if (onBeat
        && ticksInState == 0
        && ++beats == EARLY_VERDICT_BEATS
        && rateSinceTick(network.nanoTime()) < rateOffBeat / 2) {
      failTrial();
    }
    if (onBeat) {
      // All streams share the beat, and with it one wake-up.
      network.schedule(beat - Math.floorMod(network.nanoTime(), beat), onTheBeat);
    } else {
      stepComing.set(false);
    }
    flush.run();
  }

  /** Takes the stream's total of flushes, how many streams its node has, and their beat. */
  void tick(long now, long flushes, int streams, long nextBeat) {
    double rate = rateSinceTick(now);
    beat = nextBeat;
    int busyFrom = Math.clamp(BUSY_FLUSHES_OF_A_NODE / streams, 1, BUSY_FLUSHES_PER_BEAT);
    boolean busy = (flushes - flushesAtTick) * beat > busyFrom * (now - tickedAt);
    tickedAt = now;
    bytesAtTick = bytesPassed.getAsLong();
    flushesAtTick = flushes;
    ticksInState++;
    recoveryTicks = network.isRecovering() ? TICKS_AFTER_A_RECOVERY : recoveryTicks - 1;
    if (recoveryTicks > 0) {
      beat = Math.max(beat, BEAT_IN_A_RECOVERY);
      onBeat = true;
      ticksInState = ticksBeforeRecheck();
      return;
    }
    recoveryTicks = 0;
    slowTicks = onBeat && rate < rateOffBeat / 2 ? slowTicks + 1 : 0;
    if (onBeat && ticksInState == 1 && rate < TOLERATED_RATE * rateOffBeat) {
      failTrial();
    } else if (onBeat
        && (ticksInState >= ticksBeforeRecheck() || slowTicks >= SLOW_TICKS_BEFORE_LEAVING)) {
      leaveBeat(0);
    } else if (!onBeat && busy && ticksInState > restTicks) {
      onBeat = true;
      beats = 0;
      ticksInState = 0;
      rateOffBeat = rate;
    }
  }

  boolean isOnBeat() {
    return onBeat;
  }

  private long ticksBeforeRecheck() {
    return TICKS_BEFORE_RECHECK * Math.max(1, beat / Timing.MILLISECOND);
  }

  private double rateSinceTick(long now) {
    return (double) (bytesPassed.getAsLong() - bytesAtTick) / Math.max(1, now - tickedAt);
  }

  private void failTrial() {
    leaveBeat(Math.clamp(2L * restTicks, 1, LONGEST_REST_TICKS));
  }

  private void leaveBeat(int rest) {
    onBeat = false;
    ticksInState = 0;
    restTicks = rest;
  }

  /** The stream has ended. */
  void stop() {
    onBeat = false;
  }
}
