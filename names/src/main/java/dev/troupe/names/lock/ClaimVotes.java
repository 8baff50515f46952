package dev.troupe.names.lock;

import dev.troupe.names.wire.Signature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answers to a claim that is still undecided.
 *
 * <p>A majority is enough to be the only holder, but not to stay one: if two of its three granters
 * die with a rival that has the other two seats, the holder dies as well. So a claim waits a little
 * for the remaining seats before it counts as won. It waits longer if they may be all that is
 * missing to tell who held the name last, or that its process should run.
 */
final class ClaimVotes {
  private static final long FOR_THE_SILENT = Duration.ofMillis(50).toNanos();

  /** Long enough to notice granters that died along with the rival. */
  private static final long FOR_A_RIVAL = LeaseTerms.UNRESPONSIVE + LeaseTerms.BETWEEN_RENEWALS;

  /** A seat that is later than this has lost its lease. */
  private static final long FOR_WITNESSES = LeaseTerms.AT_HOLDER;

  final List<Seat> refusals = new ArrayList<>(0);

  /** The {@linkplain Seat#bit bits} of seats, under the group of {@link #since}. */
  private int sure;

  private int remembering;
  private int granting;
  private long since;

  private long majoritySince = Long.MAX_VALUE;

  /** Null until a grant has come with one. */
  private @Nullable Signatures signatures;

  void addSignature(Seat seat, Signature signature) {
    if (signatures == null) {
      signatures = new Signatures();
    }
    signatures.add(seat, signature);
  }

  /** See {@link Signatures#previous}. */
  @Nullable Signature previous(Hold hold, long now) {
    return signatures == null ? null : signatures.previous(hold, hold.shard.replicaSet(), now);
  }

  /** Whether some seats have told of a previous holder, but too few. */
  boolean lacksSignatures(Hold hold, long now) {
    return signatures != null && previous(hold, now) == null;
  }

  void count(Seat seat, boolean granted, Memory memory, ReplicaSet replicaSet) {
    follow(replicaSet);
    sure = with(sure, seat, memory == Memory.SURE);
    remembering = with(remembering, seat, memory != Memory.NONE);
    granting = with(granting, seat, granted);
    refusals.remove(seat);
    if (!granted) {
      refusals.add(seat);
    }
  }

  /** The bits of the seats that are sure of the kept process. */
  int sure(ReplicaSet replicaSet) {
    follow(replicaSet);
    return sure;
  }

  Memory memory(ReplicaSet replicaSet) {
    if (Integer.bitCount(sure(replicaSet)) >= replicaSet.majority()) {
      return Memory.SURE;
    }
    if (Integer.bitCount(remembering) >= replicaSet.majority()) {
      return Memory.FADED;
    }
    int unheard = replicaSet.group().seats().size() - Integer.bitCount(granting);
    return sure != 0 && Integer.bitCount(sure) + unheard >= replicaSet.majority()
        ? Memory.PARTIAL
        : Memory.NONE;
  }

  /** Whether too few seats have told of a kept process, but those yet to answer may be enough. */
  boolean lacksMemory(ReplicaSet replicaSet) {
    follow(replicaSet);
    int told = Integer.bitCount(remembering);
    int unheard = replicaSet.group().seats().size() - Integer.bitCount(granting) - refusals.size();
    return told > 0 && told < replicaSet.majority() && told + unheard >= replicaSet.majority();
  }

  /** Call this while the claim has a majority. */
  boolean hasWaitedEnough(boolean lacksWitnesses, long now) {
    majoritySince = Math.min(majoritySince, now);
    long forTheRest = refusals.isEmpty() ? FOR_THE_SILENT : FOR_A_RIVAL;
    return now - majoritySince >= (lacksWitnesses ? FOR_WITNESSES : forTheRest);
  }

  private void follow(ReplicaSet replicaSet) {
    if (since != replicaSet.since()) {
      since = replicaSet.since();
      sure = 0;
      remembering = 0;
      granting = 0;
    }
  }

  private static int with(int bits, Seat seat, boolean set) {
    return set ? bits | seat.bit() : bits & ~seat.bit();
  }
}
