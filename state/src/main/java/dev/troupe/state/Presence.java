package dev.troupe.state;

import dev.troupe.process.Pid;
import java.util.Map;

/**
 * The processes that are present under a key, each with metadata. An entry goes when its process
 * dies. It is hidden while its node is out of reach, and never outlives that start of the node.
 */
public interface Presence<T> extends Shared<Map<Pid<?>, T>, Presence.Change<T>> {
  /**
   * Who came and went. The first change is the snapshot: everyone, as {@code joined}. A process
   * whose metadata changed is in both maps, so apply {@code left} first.
   */
  record Change<T>(boolean snapshot, Map<Pid<?>, T> joined, Map<Pid<?>, T> left) {}

  /**
   * Makes a process present, or replaces its metadata.
   *
   * @throws IllegalArgumentException if the process is on another node
   */
  Write track(Pid<?> local, T metadata);

  /** Removes the entry of a process of this node, without waiting for its death. */
  Write untrack(Pid<?> local);
}
