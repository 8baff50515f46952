package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The children of a supervisor at one moment.
 *
 * @param count how many there are
 * @param listed as many of them as were asked for; in start order, if the supervisor has one
 */
public record Children(int count, List<Entry> listed) {
  /** What a child is doing. */
  public enum State {
    /** Its process has yet to return from {@code onStart}. */
    STARTING,
    /** Its process has started. */
    RUNNING,
    /** It has no process, and waits for its restart. */
    RESTARTING,
    /** Its process has been asked to end. */
    STOPPING,
    /** It has no process, and stays down. */
    STOPPED
  }

  /**
   * One child.
   *
   * @param id its id, or its key as text
   * @param pid null while it has no process
   * @param supervisor whether {@link Children#of} may be asked about {@code pid}
   * @param failures how many of its failures have called for a restart
   */
  public record Entry(
      String id, State state, @Nullable Pid<?> pid, boolean supervisor, int failures) {}

  /** Copies the list. */
  public Children {
    listed = List.copyOf(listed);
  }

  /** Asks a supervisor of either type, on this node, for up to {@code limit} of its children. */
  @SuppressWarnings("unchecked") // A pid from an entry has lost its type.
  public static CompletableFuture<Children> of(Recipient<?> supervisor, int limit) {
    if (limit < 0) {
      throw new IllegalArgumentException("Cannot list " + limit + " children");
    }
    return ((Recipient<SupervisorRequest>) supervisor)
        .ask(reply -> new SupervisorRequest.ListChildren(limit, reply), Supervisor.PATIENCE);
  }
}
