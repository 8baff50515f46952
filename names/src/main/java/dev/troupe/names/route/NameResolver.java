package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import java.time.Duration;
import java.util.function.Consumer;

/** What routes need to be told. Thread-safe, and nothing blocks. */
public interface NameResolver {
  /** Gets one result. A holder comes before its recall is passed to {@link Router#recall}. */
  interface Search {
    /** This holder may be cached. */
    void onFound(Pid<?> holder);

    /** This holder is finishing its work, and takes only what that may depend on. */
    void onLeaving(Pid<?> holder);

    /** There is no holder, or none was found in time. */
    void onFailed(Reason reason);

    /** Not a result: no node could answer just now, and the search waits for that to change. */
    void onOutOfReach();

    /** While this holds, the search starts no entity. */
    boolean isAbandoned();
  }

  /**
   * Finds the holder within {@code patience}. For a registered name it waits for no fault to end.
   */
  void resolve(String name, Duration patience, Search search);

  /** Has a holder that is finishing its work answer the present search soon, as leaving. */
  void hurry(String name);

  /**
   * Gives {@code then} the holder if that is on this node and may be cached, before its recall is
   * passed to {@link Router#recall}. It starts nothing, and asks no other node.
   */
  void findHere(String name, Consumer<Pid<?>> then);

  /** A pid that stands for a node. */
  AnyPid<?> anyPidOn(NodeId node);

  /** How long it may take to find the holder of this name. */
  Duration patience(String name);
}
