package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;

/** How a request about one child of a {@link Supervisor} ended. */
public sealed interface ChildResult {
  /** The child runs now. */
  record Started(Pid<?> pid) implements ChildResult {}

  /** Nothing was done, because a child with this id runs. */
  record AlreadyRunning(Pid<?> pid) implements ChildResult {}

  /** The child did not start. */
  record Failed(Reason reason) implements ChildResult {}

  /** The results that need no more said. */
  enum Plain implements ChildResult {
    /** The child was stopped, or removed, as asked. */
    DONE,

    /** The child ended normally during its start. Its spec is kept, unless it is temporary. */
    DECLINED,

    /** Nothing was done, because a stopped child has this id. Restart or remove that one. */
    ALREADY_PRESENT,

    /** Nothing was done, because the child, or its group, is waiting to be restarted. */
    RESTARTING,

    /** No child has this id. */
    NOT_FOUND
  }
}
