package dev.troupe.state.repair;

import dev.troupe.process.NodeId;
import dev.troupe.state.message.Holding;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** A node that may have facts which this one lacks, and the pull from it that is under way. */
final class Source {
  final NodeId peer;

  /** By shard, in the order in which they are to be pulled. */
  final Map<Integer, Holding> wanted = new LinkedHashMap<>();

  final Map<Integer, Holding> pulling = new HashMap<>();

  /**
   * The wanted shards that it has offered just after a heal, and has not supplied in full since.
   */
  final Set<Integer> missedInCut = new HashSet<>();

  /**
   * The shards that were wanted when an answer was full, and have not been supplied in full since.
   */
  final Set<Integer> backlog = new HashSet<>();

  /** By shard, the many buckets that it has asked to have outlined since it last supplied all. */
  final Map<Integer, BitSet> askedFor = new HashMap<>();

  /** An answer to the pull that weighs this much is full, and may have left shards out. */
  int weight;

  long pulls;
  boolean answered;
  boolean hasJustReturned;
  int storeFailures;

  /** Whether the pull has a shard that has yet to catch up. */
  boolean isFilling;

  /** From then on its next pull waits for no other. */
  long freeTurnAt;

  Source(NodeId peer, long freeTurnAt) {
    this.peer = peer;
    this.freeTurnAt = freeTurnAt;
  }

  /**
   * Whether a pull for that holding should wait for this one, which may bring the same facts. One
   * for all writers does not wait for one for a few, or a hundred of those would keep it waiting.
   */
  boolean holdsUp(Holding other) {
    Holding own = pulling.get(other.shard());
    return own != null
        && (own.writers().isEmpty() || !Collections.disjoint(own.writers(), other.writers()));
  }
}
