package dev.troupe.cluster.stream;

/** Why a stream ended. */
public record StreamEnding(Cause cause, String detail) {
  /** The kinds of ending, for counting. */
  public enum Cause {
    /** The peer did not answer in time: it died, paused or is cut off. */
    SILENT,
    /** The connection closed, and nothing listens at the peer's address: its process has ended. */
    REFUSED,
    /** The peer answered, but frames did not get through in time. */
    STUCK,
    /** More was waiting to be sent, or was half received, than the budget allows. */
    OVERFLOW,
    /** The peer sent something that could not be understood. */
    UNDECODABLE,
    /** Another incarnation took the peer's name. */
    REPLACED,
    /** The peer ended it. */
    BY_PEER,
    /** The peer ended it, since its node is stopping. */
    PEER_STOPPING,
    /** This node ended it with {@link Stream#end}. */
    REQUESTED,
    /** This node is stopping. */
    STOPPING
  }

  @Override
  public String toString() {
    return detail;
  }
}
