package dev.troupe.state.peer;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.state.time.StateTiming;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Who is in reach, and whether a cut has just healed. Any thread may ask. */
public final class Reach {
  private final Host<?> host;
  private final Set<String> inReach = ConcurrentHashMap.newKeySet();
  private final Map<String, NodeId> lastSeen = new HashMap<>();
  private final Set<String> returned = ConcurrentHashMap.newKeySet();
  private volatile long convergesAt;
  private volatile long convergesAtTheLatest;

  /** Before any stream. */
  public Reach(Host<?> host) {
    this.host = host;
    inReach.add(host.self().name());
    convergesAt = host.nanoTime();
    convergesAtTheLatest = convergesAt;
  }

  /**
   * A node that has restarted or is joining heals no cut, since it answers no read before it has
   * caught up. A member that this node has never reached may have been beyond one.
   */
  public void onUp(NodeId peer, View view) {
    boolean wasHealing = hasJustHealed();
    NodeId earlier = lastSeen.put(peer.name(), peer);
    if (earlier == null ? view.members().containsKey(peer.name()) : earlier.equals(peer)) {
      convergesAt = host.nanoTime() + StateTiming.CONVERGENCE.toNanos();
    }
    if (peer.equals(earlier)) {
      if (!wasHealing) {
        returned.clear();
      }
      returned.add(peer.name());
      convergesAtTheLatest = host.nanoTime() + StateTiming.SLOW_CONVERGENCE.toNanos();
    }
    inReach.add(peer.name());
  }

  /** A stream has ended. */
  public void onDown(NodeId peer) {
    if (peer.equals(lastSeen.get(peer.name()))) {
      inReach.remove(peer.name());
    }
  }

  /** Forgets the nodes that have left. */
  public void onView(View view) {
    lastSeen.keySet().removeIf(name -> !view.members().containsKey(name) && !includes(name));
  }

  /** Whether the node of this name is this one, or has a stream to it. */
  public boolean includes(String name) {
    return inReach.contains(name);
  }

  /** See {@link dev.troupe.state.State#isConverging}. */
  public boolean isConverging() {
    return hasJustHealed() || convergesAtTheLatest - host.nanoTime() > 0;
  }

  /** Whether that node was beyond the cut that has just healed. */
  public boolean hasJustReturned(NodeId peer) {
    return hasJustHealed() && returned.contains(peer.name());
  }

  /** Whether the time that P4 allows for converging is still running. */
  public boolean hasJustHealed() {
    return convergesAt - host.nanoTime() > 0;
  }
}
