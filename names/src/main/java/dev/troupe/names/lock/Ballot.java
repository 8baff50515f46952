package dev.troupe.names.lock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The answers to a claim that is still undecided.
 *
 * <p>A majority is enough to be the only holder, but not to stay one: if two of its three granters
 * die with a rival that has the other two seats, the holder dies as well. So a claim waits a little
 * for the remaining seats before it counts as won.
 */
final class Ballot {
  private static final long FOR_THE_SILENT = Duration.ofMillis(50).toNanos();

  /** Long enough to notice granters that died along with the rival. */
  private static final long FOR_A_RIVAL = Terms.UNRESPONSIVE + Terms.BETWEEN_RENEWALS;

  final List<Seat> refusals = new ArrayList<>(0);

  /** The {@linkplain Seat#bit bits} of seats, under the group of {@link #since}. */
  private int sure;

  private int remembering;
  private long since;

  private long majoritySince = Long.MAX_VALUE;

  void count(Seat seat, boolean granted, Memory memory, Bench bench) {
    follow(bench);
    sure = with(sure, seat, memory == Memory.SURE);
    remembering = with(remembering, seat, memory != Memory.NONE);
    refusals.remove(seat);
    if (!granted) {
      refusals.add(seat);
    }
  }

  /** The bits of the seats that are sure of the kept process. */
  int sure(Bench bench) {
    follow(bench);
    return sure;
  }

  Memory memory(Bench bench) {
    if (Integer.bitCount(sure(bench)) >= bench.majority()) {
      return Memory.SURE;
    }
    return Integer.bitCount(remembering) >= bench.majority() ? Memory.FADED : Memory.NONE;
  }

  /** Call this while the claim has a majority. */
  boolean hasWaitedEnough(long now) {
    majoritySince = Math.min(majoritySince, now);
    return now - majoritySince >= (refusals.isEmpty() ? FOR_THE_SILENT : FOR_A_RIVAL);
  }

  private void follow(Bench bench) {
    if (since != bench.since()) {
      since = bench.since();
      sure = 0;
      remembering = 0;
    }
  }

  private static int with(int bits, Seat seat, boolean set) {
    return set ? bits | seat.bit() : bits & ~seat.bit();
  }
}
