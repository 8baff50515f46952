package dev.troupe.state.replica;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.state.peer.StatePeers;

/** Bounds the rows that are on their way to readers and followers, and so still in this heap. */
record RowBacklog(Host<?> host, StatePeers peers) {
  /** Past this many unacknowledged bytes to a node, its reads are declined and its feeds ended. */
  static final long MAX_FOR_ONE = 8 << 20;

  /** Past this many to all nodes together, only small answers and updates are sent. */
  private static final long MAX_FOR_ALL = 128 << 20;

  /** Whether so many bytes more may be sent to a node. */
  boolean hasRoom(NodeId to, int bytes) {
    return host.backlog(to, Lane.LIVE) <= MAX_FOR_ONE
        && (!Allowance.isLarge(bytes) || toAll() <= MAX_FOR_ALL);
  }

  private long toAll() {
    long bytes = 0;
    for (Member member : peers.membersInReach()) {
      bytes += host.backlog(member.id(), Lane.LIVE);
    }
    return bytes;
  }
}
