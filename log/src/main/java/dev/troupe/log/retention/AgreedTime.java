package dev.troupe.log.retention;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.LogMessage.Time;
import dev.troupe.log.wire.LogMessage.WhatTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The time of day by the members' clocks. Each reading is carried forward by the steady clock, and
 * is known only to within its round trip.
 *
 * <p><b>Invariant:</b> while most members' clocks are right, {@link #reached} is not ahead and
 * {@link #stamp} is not behind. So no record seems older than it is.
 */
final class AgreedTime {
  /** By how many milliseconds a time of day is ahead of the steady clock. */
  private record Lead(long least, long most) {}

  private static final long A_STEP_MILLIS = 1_000;

  /** Another node may go by the old time for so much longer than this one. */
  private static final long TO_NOTICE_MILLIS = 3_000;

  /** The stamps may stray so far from the steady clock before that counts as a step. */
  private static final long JITTER_MILLIS = 250;

  /** And they may drift from it by so much a second. */
  private static final long DRIFT_MILLIS = 20;

  private final LongSupplier nanoTime;
  private final LongSupplier wallMillis;
  private final Map<String, Lead> leads = new HashMap<>();
  private Set<String> members = Set.of();

  /** Most clocks are at least so far ahead. There is none without a majority. */
  private volatile long reachedLead = Cutoff.NO_TIME;

  /** That of a clock which most are not ahead of. With some unheard, the two differ. */
  private Lead agreed = new Lead(Cutoff.NO_TIME, Cutoff.NO_TIME);

  private boolean isOfMajority;

  /** That of this node's own clock when all were last asked. */
  private long ownLead;

  /** That of the stamps, which follows their drift. */
  private long stampLead = Cutoff.NO_TIME;

  /** By the steady clock. */
  private long driftedAt;

  private long steppedAt;

  /** That of {@link #millisAt}. It outlasts the majority from which it came. */
  private volatile long confirmedLead = Cutoff.NO_TIME;

  /** Whether that goes back to clocks which have left no doubt of their median. */
  private volatile boolean isConfirmedSurely;

  /** The last {@link #reachedLead} of a majority. */
  private long lastReachedLead = Cutoff.NO_TIME;

  private volatile long peakMillis;

  AgreedTime(LongSupplier nanoTime, LongSupplier wallMillis) {
    this.nanoTime = nanoTime;
    this.wallMillis = wallMillis;
  }

  /**
   * The time to show for a reading of the steady clock. Unlike a stamp, it follows no step of this
   * node's clock until most have made it. Any thread may ask.
   */
  long millisAt(long nanos) {
    long lead = confirmedLead;
    return lead == Cutoff.NO_TIME ? wallMillis.getAsLong() : NANOSECONDS.toMillis(nanos) + lead;
  }

  /** See {@link Time#agreedMillis}. Any thread may ask. */
  long agreedMillis() {
    return isConfirmedSurely ? steadyMillis() + confirmedLead : 0;
  }

  /** How far most clocks may have come before they were set back, or 0. Any thread may ask. */
  long peakMillis() {
    return peakMillis;
  }

  /** A time that most members' clocks have passed. Any thread may ask. */
  long reached() {
    long lead = reachedLead;
    return lead == Cutoff.NO_TIME ? lead : steadyMillis() + lead;
  }

  /**
   * For a new block. A step ahead is believed until all are asked, as they may have made it too.
   */
  long stamp() {
    long steady = steadyMillis();
    long own = wallMillis.getAsLong() - (isOfMajority ? Math.max(0, ownLead - agreed.most()) : 0);
    long stamp = own < steady + agreed.least() ? steady + agreed.most() : own;
    noteStep(steady, stamp - steady);
    return stamp;
  }

  private void noteStep(long steady, long lead) {
    long seconds = (steady - driftedAt) / 1_000;
    if (seconds > 0 && stampLead != Cutoff.NO_TIME) {
      stampLead += Math.clamp(lead - stampLead, -seconds * DRIFT_MILLIS, seconds * DRIFT_MILLIS);
      driftedAt += 1_000 * seconds;
    }
    if (Math.abs(lead - stampLead) > JITTER_MILLIS) {
      stampLead = lead;
      steppedAt = driftedAt = steady;
    }
  }

  /** For how many milliseconds the stamps, up to the last, have kept pace with the steady clock. */
  long steadyFor() {
    return steadyMillis() - steppedAt;
  }

  /** Whether this node's clock was set since all were last asked. */
  boolean hasStepped() {
    return Math.abs(wallMillis.getAsLong() - steadyMillis() - ownLead) > A_STEP_MILLIS;
  }

  /** All are about to be asked. */
  void beginRound() {
    if (hasStepped()) {
      leads.clear();
      review();
    }
    ownLead = wallMillis.getAsLong() - steadyMillis();
  }

  WhatTime question() {
    return new WhatTime(steadyMillis());
  }

  void onTime(String node, Time time) {
    leads.put(
        node, new Lead(time.wallMillis() - steadyMillis(), time.wallMillis() - time.askedAt()));
    if (!isConfirmedSurely && time.agreedMillis() != 0) {
      confirmedLead = time.agreedMillis() - steadyMillis();
      isConfirmedSurely = true;
    }
    review();
  }

  void forget(String node) {
    leads.remove(node);
    review();
  }

  void onMembers(Set<String> names) {
    members = names;
    review();
  }

  private void review() {
    List<Lead> known = members.stream().map(leads::get).filter(Objects::nonNull).toList();
    long[] least = known.stream().mapToLong(Lead::least).sorted().toArray();
    long[] most = known.stream().mapToLong(Lead::most).sorted().toArray();
    int majority = members.size() / 2 + 1;
    isOfMajority = known.size() >= majority;
    reachedLead = isOfMajority ? least[known.size() - majority] : Cutoff.NO_TIME;
    if (isOfMajority) {
      agreed = new Lead(least[majority - 1], most[majority - 1]);
      if (most[known.size() - majority] + A_STEP_MILLIS < lastReachedLead) {
        peakMillis = Math.max(peakMillis, steadyMillis() + lastReachedLead + TO_NOTICE_MILLIS);
      }
      lastReachedLead = reachedLead;
      confirm(most[known.size() - majority], least[majority - 1]);
    } else if (!known.isEmpty()) {
      long latest = Math.max(agreed.most(), most[known.size() - 1]);
      agreed = new Lead(Math.max(agreed.least(), least[known.size() - 1]), latest);
    }
  }

  /**
   * The median of all clocks lies between that which most have reached and that which most are not
   * ahead of. If those differ, one is wrong and some are unheard, so it keeps the time that it has.
   */
  private void confirm(long mostOfLower, long leastOfUpper) {
    boolean isInDoubt = leastOfUpper - mostOfLower > A_STEP_MILLIS;
    if (isInDoubt && isConfirmedSurely) {
      confirmedLead = Math.clamp(confirmedLead, reachedLead, agreed.most());
    } else {
      long own = wallMillis.getAsLong() - steadyMillis();
      confirmedLead = Math.clamp(own, reachedLead, Math.max(reachedLead, mostOfLower));
      isConfirmedSurely = !isInDoubt;
    }
  }

  private long steadyMillis() {
    return NANOSECONDS.toMillis(nanoTime.getAsLong());
  }
}
