package dev.troupe.tidewire.membership;

import dev.troupe.log.RecordPromise;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All that a clerk needs of its node. */
interface Office {
  CompletableFuture<RecordPromise<Stays>> promise(String user);

  /** See {@link dev.troupe.tidewire.lease.Leases#spread}. */
  CompletableFuture<Boolean> spread(List<Revision> revisions);

  SharedSet<String> membersOf(String room);

  /** See {@link Spares}. */
  SharedSet<Revision> sparesOf(String user);

  /** Whether the record's shard has lost disks, and the {@link SpareReplay} is not done yet. */
  boolean awaitsSpares(String user);

  /** Whether the user's clerk is being moved away from this node. */
  default boolean isLeaving(String user) {
    return false;
  }

  /** Whether enough nodes are in reach for shared state to take a write. */
  boolean reachesThreeDisks();

  /** How many nodes share the clerks. */
  int members();

  long nanoTime();
}
