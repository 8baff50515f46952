package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.HostingEngine;
import org.jspecify.annotations.Nullable;

/**
 * The other nodes to which a kept process has sent by name, so that its successor can wait for
 * those messages to arrive. Millions of processes have one, so it is one word, in which several
 * nodes may share a bit.
 */
public interface SendTrail {
  /** The bits so far. */
  long trail();

  /** Adds bits, from any thread. */
  void addToTrail(long bits);

  /** False only if the process has sent nothing by name to that node. */
  default boolean mayLeadTo(NodeId node) {
    return (trail() & bitOf(node)) != 0;
  }

  /** Call this before a message by name goes to a holder on another node. */
  default void extendTo(NodeId node) {
    if (!mayLeadTo(node)) {
      addToTrail(bitOf(node));
    }
  }

  /** The trail of the running process, if that is a kept one of this node. */
  static @Nullable SendTrail ofCaller(HostingEngine engine) {
    if (Caller.currentProcess() instanceof Pid<?> caller && caller.node().equals(engine.id())) {
      for (Attachment held : engine.attachmentsOf(caller)) {
        if (held instanceof SendTrail trail) {
          return trail;
        }
      }
    }
    return null;
  }

  private static long bitOf(NodeId node) {
    return 1L << node.name().hashCode();
  }
}
