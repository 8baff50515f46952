package dev.troupe.cluster.simulation.processes;

import dev.troupe.process.Pid;
import org.jspecify.annotations.Nullable;

/** A monitor, a call, or one end of a link, from its making until its watcher sees it fire. */
final class Watch {
  enum Kind {
    MONITOR,
    LINK,
    CALL
  }

  final Kind kind;
  final Participant watcher;
  final Target target;
  final long madeAt;

  /** When there was last no reason for it to fire. */
  long excusedAt;

  /** A process that had not started when the watcher's node found it by the name. */
  @Nullable Pid<?> successor;

  /** When that was last alive and in reach. */
  long successorSeenAt;

  /** Whether the watch was so new then that it may be on no other process. */
  boolean mayBeOnSuccessor;

  private boolean closed;

  Watch(Kind kind, Participant watcher, Target target, long now) {
    this.kind = kind;
    this.watcher = watcher;
    this.target = target;
    madeAt = now;
    excusedAt = now;
    watcher.watches.add(this);
  }

  /** Whether a living watcher still relies on it. */
  boolean isOpen() {
    return !closed && watcher.isAlive();
  }

  /** Returns false if it was closed already. */
  boolean close() {
    closed = true;
    return watcher.watches.remove(this);
  }

  @Override
  public String toString() {
    return "the %s that %s made at %d ms, of %s"
        .formatted(kind, watcher, madeAt / 1_000_000, target);
  }
}
