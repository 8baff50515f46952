package dev.troupe.names.lock;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;

/** A shard's group in one view, which also says which start of each node has the seat. */
record ReplicaSet(View view, Group group) {
  long since() {
    return group.since();
  }

  int majority() {
    return group.majority();
  }

  /** One bit for the node's place in the group, or 0 if this start of it has none. */
  int bitOf(NodeId node) {
    int place = group.seats().indexOf(node.name());
    return place >= 0 && view.holds(node) ? 1 << place : 0;
  }
}
