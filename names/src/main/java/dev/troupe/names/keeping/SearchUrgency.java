package dev.troupe.names.keeping;

import dev.troupe.process.WorkClass;

/** In which line a search stands that may have to outwait a fault. */
public enum SearchUrgency {
  /** Ahead of recovery, whatever happens. Callers keep these few. */
  LIVE,

  /** Once a fault has made it wait, it is one of the crowd that returns when the fault is over. */
  LIVE_UNTIL_BLOCKED,

  RECOVERY;

  /** What suits the class of work of the calling thread. */
  public static SearchUrgency ofCaller() {
    return WorkClass.current() == WorkClass.LIVE ? LIVE_UNTIL_BLOCKED : RECOVERY;
  }
}
