package dev.troupe.tidewire.lease;

import dev.troupe.cluster.view.View;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The views under which a lease that still runs may have been counted. Thread-safe. */
final class RecentViews {
  private record Seen(View view, long at) {}

  /** Oldest first. */
  private final List<Seen> views = new ArrayList<>();

  synchronized void note(View view, long now) {
    if (views.isEmpty() || views.getLast().view().number() < view.number()) {
      views.add(new Seen(view, now));
    }
    while (views.size() > 1 && now - views.get(1).at() > Lease.TERM) {
      views.removeFirst();
    }
  }

  /** The shards' replicas, in each of those views. */
  synchronized Set<List<String>> seatsOf(Set<Integer> shards) {
    var all = new HashSet<List<String>>();
    views.forEach(seen -> shards.forEach(shard -> all.add(seen.view().group(shard).seats())));
    return all;
  }
}
