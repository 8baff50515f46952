package dev.troupe.process.supervision;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Paces restarts. Only so many are under way at once, and the next begins when one has ended.
 *
 * <p>If 250,000 children started together they would crowd out other work, and wait so long for a
 * core, or for a server that they all call, that their starts would time out. A child that waits
 * here has no timer running. Each child is here at most once, which bounds the queue.
 */
final class RestartWindow<C> {
  private static final int WIDTH = 512;

  private final SequencedSet<C> waiting = new LinkedHashSet<>();
  private final Set<C> starting = new HashSet<>();

  /** The child's backoff is over. One that has failed before goes first, so that a loop shows. */
  void add(C child, boolean failedBefore) {
    if (failedBefore) {
      waiting.addFirst(child);
    } else {
      waiting.addLast(child);
    }
  }

  /** Lets a child that is waiting start at once, because somebody needs it. False if it is not. */
  boolean skipQueue(C child) {
    return !waiting.isEmpty() && waiting.remove(child);
  }

  /** The child has started or died, or is no longer wanted. */
  void remove(C child) {
    if (!starting.isEmpty() || !waiting.isEmpty()) {
      starting.remove(child);
      waiting.remove(child);
    }
  }

  /** The child to start now, if there is one and there is room for it. */
  @Nullable C next() {
    if (waiting.isEmpty() || starting.size() == WIDTH) {
      return null;
    }
    C child = waiting.removeFirst();
    starting.add(child);
    return child;
  }
}
