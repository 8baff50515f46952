package dev.troupe.names.keeping;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.lock.Holder;
import dev.troupe.names.site.Site;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Whether nodes have been in touch for so long that their copies of the ledger should agree. */
final class Calm {
  /** Connected replicas converge within 3 s. */
  private static final long TO_CALM_DOWN = Duration.ofSeconds(4).toNanos();

  private final Site site;
  private final Holder holder;
  private final Map<NodeId, Long> calmFrom = new HashMap<>();
  private long allCalmFrom;

  Calm(Site site, Holder holder) {
    this.site = site;
    this.holder = holder;
  }

  /** Among all members, any of which may be keeping a start for its homes. */
  boolean prevails() {
    return site.now() >= allCalmFrom;
  }

  /** Among the seats of a name's group. The ledger's homes are among them. */
  boolean prevailsAround(String name) {
    View view = site.view();
    for (String seat : view.group(view.shardOf(name)).seats()) {
      NodeId node = site.reachable(seat);
      if (node == null || site.now() < calmFrom.getOrDefault(node, 0L)) {
        return false;
      }
    }
    return true;
  }

  /** It may be bringing writes. */
  void onPeerUp(NodeId peer) {
    disturb(peer);
  }

  void onPeerDown(NodeId peer) {
    calmFrom.remove(peer);
  }

  void tick() {
    if (site.hasView()) {
      for (Member member : site.view().members().values()) {
        if (!holder.isResponsive(member.id())) {
          disturb(member.id());
        }
      }
    }
  }

  private void disturb(NodeId node) {
    allCalmFrom = site.now() + TO_CALM_DOWN;
    if (site.isUp(node)) {
      calmFrom.put(node, allCalmFrom);
    }
  }
}
