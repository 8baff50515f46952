package dev.troupe.cluster.protocol;

import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;

/**
 * What a node still has to do when it learns that it was removed while it was out of reach. It may
 * have stored writes meanwhile that no member has, so it must pass those on before it exits.
 * Membership calls these methods on its own thread, and none may block.
 */
public interface Handover {
  /** After so long a node gives up and exits. That does its disk no harm. */
  Duration LIMIT = Duration.ofMinutes(10);

  /** For a node that stores nothing. */
  static Handover none() {
    return new Handover() {
      @Override
      public void onView(View view) {}

      @Override
      public boolean isDone() {
        return true;
      }
    };
  }

  /** The node was removed without asking to leave. All but the handover should stop now. */
  default void onRemoved(String why) {}

  /**
   * Another node has this one's name, so it gets no more views. Once it has stopped, it must hand
   * over under an alias.
   */
  default void onReplaced() {}

  /**
   * For a member: what these former members have stored may yet arrive. It comes before each view.
   *
   * @param running those of them that are not known to have ended
   */
  default void onAwaited(List<NodeId> removed, List<NodeId> running) {}

  /**
   * Before a member's first view: no earlier start can have stored anything that its disk lacks,
   * since there was none, or the last one stopped in order and left this disk.
   */
  default void onWholeDisk() {}

  /** In its place: the last start has crashed, and nothing is known against this disk. */
  default void onCrashOf(NodeId last) {}

  /**
   * Before a member's first view: its data folder is empty, or older than its last start may have
   * left it, as far as the cluster remembers that start.
   */
  default void onOldFolder() {}

  /**
   * What the node tells of its data, as a member or not. It is asked for several times a second.
   */
  default Custody custody() {
    return Custody.NONE;
  }

  /** A newer view. It holds no node of this name, and is given to no protocol otherwise. */
  void onView(View view);

  /** Whether the members have everything that this node holds. */
  boolean isDone();
}
