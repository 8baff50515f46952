package dev.troupe.tidewire.chat.relief;

/**
 * How a node has fared in one round, which takes about a second.
 *
 * @param backlogMillis the mean of its {@link dev.troupe.topics.Lateness#backlog}
 * @param signInMillis how long a sign-in takes there
 * @param deniedShare the part of its cores that its host or other programs have taken
 * @param idleShare the part that it could have had besides
 */
public record Strain(long backlogMillis, long signInMillis, double deniedShare, double idleShare) {
  static final Strain NONE = new Strain(0, 0, 0, 0);

  /** A node that has its cores is often this late for a moment, as when another has died. */
  static final long BEHIND_MILLIS = 1000;

  /** One that lacks them will not catch up by itself, so it need not wait until it is that late. */
  private static final long BEHIND_IF_STARVED_MILLIS = 100;

  private static final double STARVED_FROM = 0.2;

  /** Whether it has more clients than it can serve in time. */
  boolean isBehind() {
    return backlogMillis >= (isStarved() ? BEHIND_IF_STARVED_MILLIS : BEHIND_MILLIS);
  }

  /** Whether others have much of its cores. */
  boolean isStarved() {
    return deniedShare >= STARVED_FROM;
  }

  /** Whether others have much of its cores, and hardly any are idle. */
  boolean isSqueezed() {
    return isStarved() && idleShare < STARVED_FROM;
  }

  /** Whether it has reason to ask how the others fare. */
  boolean isPressed() {
    return isBehind() || isSlow();
  }

  /** Whether a new client would wait for long. */
  boolean isSlow() {
    return waitMillis() >= BEHIND_MILLIS;
  }

  /**
   * With no more idle cores than this, another node is no better place for its clients. So nodes
   * that share their cores pass none around for that.
   */
  double idleShareToBeat() {
    return !isBehind() ? 1 : backlogMillis >= BEHIND_MILLIS ? 0 : idleShare;
  }

  /** What a new client would have to wait. */
  long waitMillis() {
    return Math.max(backlogMillis, signInMillis);
  }
}
