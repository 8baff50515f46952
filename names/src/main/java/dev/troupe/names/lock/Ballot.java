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

  /** A bit for each seat that was sure of the kept process, under the group of {@link #since}. */
  private int knowing;

  private long since;

  private long majoritySince = Long.MAX_VALUE;

  void count(Seat seat, boolean granted, boolean known, Bench bench) {
    knowing = known ? knowing(bench) | seat.bit() : knowing(bench) & ~seat.bit();
    since = bench.since();
    refusals.remove(seat);
    if (!granted) {
      refusals.add(seat);
    }
  }

  /** The {@linkplain Seat#bit bits} of the seats that are sure of the kept process. */
  int knowing(Bench bench) {
    return since == bench.since() ? knowing : 0;
  }

  /** Call this while the claim has a majority. */
  boolean hasWaitedEnough(long now) {
    majoritySince = Math.min(majoritySince, now);
    return now - majoritySince >= (refusals.isEmpty() ? FOR_THE_SILENT : FOR_A_RIVAL);
  }
}
