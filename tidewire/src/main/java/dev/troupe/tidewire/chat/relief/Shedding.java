package dev.troupe.tidewire.chat.relief;

import java.util.Collection;

/**
 * Decides in each round whether a node refuses sign-ins, and how many of its clients it sends away.
 *
 * <p>Invariant: a node does either only if half of its peers have just been far better off. So the
 * node that is best off never refuses, and a load that is too much for all moves nobody. It sends
 * away no more than its peers have granted, and only while it refuses, so none of them comes
 * straight back.
 */
final class Shedding {
  /**
   * What to do until the next round.
   *
   * @param share the part of its clients to send away
   * @param most but no more than so many
   */
  record Verdict(boolean refuses, double share, int most) {
    static final Verdict CARRY_ON = new Verdict(false, 0, 0);
  }

  /** One pause of the JVM spoils one round. */
  private static final int ROUNDS_TO_REFUSE = 2;

  /**
   * A node that is far behind has a good round now and then, and one in which it reads no offer.
   */
  private static final int ROUNDS_OF_A_REFUSAL = 3;

  /** The survivors of a death catch up within so many rounds of each other. */
  private static final int ROUNDS_TO_SHED = 3;

  /**
   * Otherwise new clients would fill the room that it has just made, and be sent away in turn. They
   * count from when it has idle cores again.
   */
  private static final int ROUNDS_OF_REFUSAL_AFTERWARDS = 5;

  /** A peer that keeps a client waiting for less is better off, whatever this node's wait. */
  private static final long SHORT_WAIT_MILLIS = 50;

  /** A backlog that shrinks to this in a round is mending, and needs no further help. */
  private static final double MENDING = 0.8;

  /** A long wait is remembered, or one good second would draw all of a crowd here. */
  private static final double FADING = 0.8;

  private static final double LEAST_SHARE = 0.005;

  private static final double MOST_SHARE = 0.05;

  private static final double SHARE_FOR_A_SECOND_BEHIND = 0.01;
  private static final double SHARE_FOR_ALL_CORES = 0.02;

  /**
   * Ending a session costs what half a minute of serving a quiet one does. So many take a tenth of
   * a core, and more would put the node further behind than they help it.
   */
  private static final int ENDS_A_CORE_SECOND = 600;

  /** So much of a node's cores is granted to nobody. */
  private static final double RESERVE = 0.1;

  /** A sign-in with its replay takes about half as long. */
  private static final int SIGN_INS_A_CORE_SECOND = 1000;

  private static final long MOST_WAIT_TO_GRANT_MILLIS = 250;

  private final int cores;
  private Strain last = Strain.NONE;
  private long recentWaitMillis;
  private int roundsPressed;
  private int roundsLeftToRefuse;
  private int roundsBehindAlone;
  private int roundsSinceShedding = ROUNDS_OF_REFUSAL_AFTERWARDS;

  Shedding(int cores) {
    this.cores = cores;
  }

  /** What this node tells its peers that a new client would have to wait. */
  long recentWaitMillis() {
    return recentWaitMillis;
  }

  /** How many sign-ins a second a node can take beside its own, from all its peers together. */
  int room(Strain own, double idleShareToBeat) {
    double spare = Math.max(0, own.idleShare() - idleShareToBeat - RESERVE);
    return own.isPressed() || own.waitMillis() > MOST_WAIT_TO_GRANT_MILLIS
        ? 0
        : (int) (spare * cores * SIGN_INS_A_CORE_SECOND);
  }

  /** With the recent offers of some of so many peers. One that is silent has no room. */
  Verdict onRound(Strain own, Collection<Vacancy> offers, int peers) {
    long better = Math.max(SHORT_WAIT_MILLIS, own.waitMillis() / 2);
    long betterOff = offers.stream().filter(offer -> offer.waitMillis() <= better).count();
    // Among equals the waits of a crowd differ by chance, and two of three must not both refuse.
    boolean isAlone =
        2 * betterOff > peers || (betterOff > 0 && 2 * betterOff == peers && own.isStarved());
    recentWaitMillis = Math.max(own.waitMillis(), (long) (FADING * recentWaitMillis));
    int granted = offers.stream().mapToInt(Vacancy::signInsASecond).sum();
    boolean isMending = own.backlogMillis() <= MENDING * last.backlogMillis();
    last = own;
    roundsPressed = own.isPressed() ? Math.min(ROUNDS_TO_REFUSE, roundsPressed + 1) : 0;
    boolean couldShed = own.isBehind() && isAlone && granted > 0;
    // It goes down slowly, since a starved node has a good second now and then.
    roundsBehindAlone = Math.clamp(roundsBehindAlone + (couldShed ? 1 : -1), 0, ROUNDS_TO_SHED);
    if (roundsBehindAlone == ROUNDS_TO_SHED && !isMending) {
      roundsSinceShedding = 0;
      roundsLeftToRefuse = ROUNDS_OF_A_REFUSAL;
      int affordable = (int) Math.ceil((1 - own.deniedShare()) * cores * ENDS_A_CORE_SECOND);
      return new Verdict(true, shareToShed(own), Math.min(granted, affordable));
    }
    if (hasShedLately()) {
      roundsSinceShedding = own.isSqueezed() ? 0 : roundsSinceShedding + 1;
    }
    boolean isLasting = roundsPressed == ROUNDS_TO_REFUSE && (own.isSlow() || couldShed);
    boolean hasReason = isAlone && (isLasting || hasShedLately());
    roundsLeftToRefuse = hasReason ? ROUNDS_OF_A_REFUSAL : Math.max(0, roundsLeftToRefuse - 1);
    return new Verdict(roundsLeftToRefuse > 0, 0, 0);
  }

  /** Whether the next round may depend on offers. */
  boolean needsOffers() {
    return roundsPressed > 0 || roundsLeftToRefuse > 0 || hasShedLately();
  }

  private boolean hasShedLately() {
    return roundsSinceShedding < ROUNDS_OF_REFUSAL_AFTERWARDS;
  }

  private static double shareToShed(Strain own) {
    double lacking =
        SHARE_FOR_A_SECOND_BEHIND * own.backlogMillis() / 1000
            + SHARE_FOR_ALL_CORES * own.deniedShare();
    return Math.min(MOST_SHARE, LEAST_SHARE + lacking);
  }
}
