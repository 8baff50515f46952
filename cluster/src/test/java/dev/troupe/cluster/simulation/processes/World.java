package dev.troupe.cluster.simulation.processes;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import org.jspecify.annotations.Nullable;

/** The names that the processes of a scenario can use. By default there are none. */
public interface World {
  /** A name for a process to write to next, or null for a pid. */
  default @Nullable String anyName() {
    return null;
  }

  /** A name as the processes of a node use it. */
  default Recipient<Message> named(SimulatedNode user, String name) {
    throw new IllegalArgumentException("There is no name " + name);
  }

  /** Whether a process that holds a name watches each process that it hears from, for good. */
  default boolean holdersWatchTheirSenders() {
    return false;
  }

  /** Where a send by this name would go from that node at once, or null if it would wait. */
  default @Nullable Pid<?> cachedHolder(SimulatedNode user, String name) {
    return null;
  }

  /** Whether nothing excuses the loss of a message that was sent by this name at that time. */
  default boolean mustHaveWorked(SimulatedNode sender, String name, long sentAt) {
    return false;
  }

  /** Whether such a message may have been dropped with no wait, since its name is out of reach. */
  default boolean mayComeBackAtOnce(SimulatedNode sender, String name, long sentAt) {
    return false;
  }

  /**
   * Whether a message by this name cannot have met a holder between {@code from} and {@code to}.
   */
  default boolean mustHaveHadNoHolder(
      SimulatedNode sender, String name, long sentAt, long from, long to) {
    return false;
  }
}
