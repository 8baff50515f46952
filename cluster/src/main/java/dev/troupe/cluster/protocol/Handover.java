package dev.troupe.cluster.protocol;

import dev.troupe.cluster.view.View;

/**
 * What a node still has to do when it learns that it was removed while it was out of reach. It may
 * have stored writes meanwhile that no member has, so it must pass those on before it exits.
 * Membership calls these methods on its own thread, and none may block.
 */
public interface Handover {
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

  /** A newer view. It holds no node of this name, and is given to no protocol otherwise. */
  void onView(View view);

  /** Whether the members have everything that this node holds. */
  boolean isDone();
}
