package dev.troupe.names.resource;

import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps for as long as it holds one kept process's name. Every method here is called on
 * the thread of the names' protocol, and must be brief.
 */
public interface Resource {
  /** Makes the resources of one kind. */
  interface Factory<R extends Resource> {
    /**
     * This node has won a name. No process runs under it before {@link Ownership#onReady}.
     *
     * @param previous the node that held the name last, if it is certain that nobody has held it
     *     since. It may be this node, or one that is out of reach.
     */
    R onHeld(Ownership ownership, @Nullable NodeId previous);

    /** Whether no other node still needs something from here. A drain waits for that. */
    boolean isDrained();

    /**
     * Whether each start is written to disk, so that the process runs again after a restart of the
     * whole cluster. Otherwise only the name's replicas remember it.
     */
    default boolean storesStarts() {
      return true;
    }
  }

  /**
   * The process is about to run. Returns false if the resource must first load what only the
   * process needs, and then calls {@link Ownership#onReady} once more. It may be asked again.
   */
  default boolean wake() {
    return true;
  }

  /**
   * Whether the name is to be kept although no process runs under it. Once that is no longer so,
   * the resource calls {@link Ownership#onUnused}. An answer of false is final: {@link #onReleased}
   * follows at once.
   */
  boolean needsName();

  /** False while a planned move must wait. It turns true within a bounded time. */
  boolean mayMove();

  /**
   * This node holds the name no longer, and no process acts under it. It is the last call, and
   * precedes any other node's win unless the lease has run out.
   */
  void onReleased(Release release);
}
