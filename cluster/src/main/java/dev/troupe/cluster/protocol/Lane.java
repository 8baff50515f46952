package dev.troupe.cluster.protocol;

/** Which traffic a message shares its path with. Order holds within a lane, not between lanes. */
public enum Lane {
  /** Small messages that data must not delay, such as leases. They travel with the pings. */
  URGENT,
  /** What somebody is waiting for. */
  LIVE,
  /** Replay and hand-over, which yield to the lanes above. */
  BULK,
  /** The repair of shared state. It has a deadline, so it keeps pace with live traffic. */
  REPAIR
}
