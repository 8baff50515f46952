package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Floor;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Deletes what this node has of the shards that it does not sit in. Nobody reads that: a seat is
 * dropped only once the others have merged. It waits all the same, since a seat that comes back
 * then has little to copy. After a loss this may be the only copy, so it stays until an operator
 * has accepted that.
 */
public final class FormerSeats {
  private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(5);
  private static final int BYTES_AT_ONCE = 1 << 20;

  private final Host<?> host;
  private final LogSeats seats;
  private final StorePipeline store;

  /** The shards that it has not sat in since the last look. */
  private final BitSet unseated = new BitSet();

  private final BitSet empty = new BitSet();

  /** Other jobs can overtake a deletion, so it looks here whether the seat was taken meanwhile. */
  private volatile int deleting = -1;

  public FormerSeats(Host<?> host, LogSeats seats, StorePipeline store) {
    this.host = host;
    this.seats = seats;
    this.store = store;
  }

  public void start() {
    host.schedule(BETWEEN_LOOKS, this::deleteNext);
  }

  public void onView() {
    for (int shard = 0; shard < seats.shards(); shard++) {
      if (seats.sitsIn(shard) || seats.hasUnacceptedLoss(shard)) {
        unseated.clear(shard);
        empty.clear(shard);
        deleting = deleting == shard ? -1 : deleting;
      }
    }
  }

  private void deleteNext() {
    int shard = unseated.stream().filter(it -> !empty.get(it)).findFirst().orElse(-1);
    if (shard >= 0) {
      deleting = shard;
      dropBlocks(shard, Bytes.EMPTY);
    } else {
      unseated.set(0, seats.shards());
      onView();
      start();
    }
  }

  /**
   * The floor goes first, since it stands for entries. This counts as a commit, so that a merge
   * which begins later sees what is gone.
   */
  private void deleteEntries(int shard, MergePage<EntryDigest> dropped) {
    store.submit(
        JobPriority.COMMIT,
        heads -> {
          if (deleting == shard) {
            heads.setFloor(shard, Floor.NONE);
            dropped.items().forEach(digest -> heads.delete(shard, digest));
          }
          return dropped.through();
        },
        through -> {
          if (deleting == shard && through.isPresent()) {
            dropBlocks(shard, through.get());
          } else {
            empty.set(shard, deleting == shard);
            deleteNext();
          }
        },
        this::start);
  }

  private void dropBlocks(int shard, Bytes after) {
    store
        .rows()
        .submit(
            shard,
            JobPriority.REPAIR,
            entries -> dropSome(entries, shard, after),
            dropped -> deleteEntries(shard, dropped),
            this::start);
  }

  /** Returns the names that have no blocks any more. */
  private MergePage<EntryDigest> dropSome(Entries entries, int shard, Bytes after) {
    MergePage<EntryDigest> page = MergePage.ofDigests(entries, shard, after, 1);
    List<EntryDigest> dropped = new ArrayList<>();
    long enough = entries.bytesTouched() + BYTES_AT_ONCE;
    for (EntryDigest digest : page.items()) {
      if (deleting != shard
          || entries.bytesTouched() >= enough
          || !entries.blocks().drop(shard, digest.name(), Long.MAX_VALUE)) {
        return new MergePage<>(
            dropped, Optional.of(dropped.isEmpty() ? after : dropped.getLast().name()));
      }
      dropped.add(digest);
    }
    return page;
  }
}
