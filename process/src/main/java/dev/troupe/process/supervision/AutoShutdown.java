package dev.troupe.process.supervision;

/**
 * Whether a supervisor ends when its {@linkplain ChildSpec#asSignificant significant} children do.
 */
public enum AutoShutdown {
  /** It does not, and has no significant children. */
  NEVER,

  /** When one of them has ended by itself and is not restarted. */
  ANY_SIGNIFICANT,

  /** When the last of them has. */
  ALL_SIGNIFICANT
}
