package dev.troupe.log.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ShardHeads} of one store, their bounds, and when each is due to be sealed.
 * Thread-safe.
 *
 * <p>Half of the memory, or what changes cannot use, is for the tables, in equal parts for the
 * shards that are in use. The rest is for changes. The shards are sealed in turn, so each holds
 * half of a round's changes on average, and a round is longer than the memory.
 */
final class HeadMemory {
  /** A round then fits what the journal keeps, and a start replays it in a few seconds. */
  private static final long MOST_CHANGE_BYTES = 512 << 20;

  /** Commits wait for no less, since one batch may be a quarter of this. */
  private static final long LEAST_LIMIT = 16 << 20;

  /** A shard with so much is due, since one name's changes are sealed in one go. */
  private static final long SHARD_BYTES = 16 << 20;

  /** With the run that passes it, it fits the buffer that {@link Payloads} keeps. */
  private static final long MOST_BYTES_TO_GATHER = 1_900_000;

  /** More would crowd out the copies of records, which a recovery needs. */
  private static final long MOST_RESERVED_BYTES = 48 << 20;

  private static final int MOST_TABLE_BYTES = 256 << 20;

  private final long seed;
  private final long tableBytes;
  private final long changeBytes;
  private final long limitBytes;
  private final long roundBytes;
  private final ChunkPool pool;
  private volatile List<@Nullable ShardHeads> shards = List.of();
  private volatile List<ShardHeads> inUse = List.of();

  /** What the tables leave of their part is for {@link RowCopies}. */
  private final AtomicLong roomForCopies = new AtomicLong();

  private long givenToCopies;
  private volatile long synced;
  private volatile long dueBelow;

  /** The largest of those that were found too large. */
  private volatile @Nullable ShardHeads largest;

  HeadMemory(long bytes, long seed) {
    this.seed = seed;
    changeBytes = Math.min(bytes / 2, MOST_CHANGE_BYTES);
    tableBytes = bytes - changeBytes;
    limitBytes = Math.max(changeBytes, LEAST_LIMIT);
    roundBytes = changeBytes * 3 / 2;
    pool = new ChunkPool(Math.clamp(changeBytes / 4096, 256, 64 << 10));
  }

  /** Null if nothing of it has been changed or loaded. */
  @Nullable ShardHeads find(int shard) {
    List<@Nullable ShardHeads> all = shards;
    return shard < all.size() ? all.get(shard) : null;
  }

  ShardHeads of(int shard) {
    return find(shard) instanceof ShardHeads found ? found : make(shard);
  }

  private synchronized ShardHeads make(int shard) {
    if (find(shard) instanceof ShardHeads found) {
      return found;
    }
    var made =
        new ShardHeads(
            pool,
            this::bytesOfATable,
            roomForCopies,
            Math.min(tableBytes / 3, MOST_RESERVED_BYTES),
            seed);
    List<@Nullable ShardHeads> all = new ArrayList<>(shards);
    while (all.size() <= shard) {
      all.add(null);
    }
    all.set(shard, made);
    List<ShardHeads> used = new ArrayList<>(inUse);
    used.add(made);
    inUse = used;
    shards = all;
    return made;
  }

  private int bytesOfATable() {
    return (int) Math.min(tableBytes / inUse.size(), MOST_TABLE_BYTES);
  }

  /** Gives back what is not needed, and fits the copies to the tables. For the writing thread. */
  void trim() {
    inUse.forEach(ShardHeads::trim);
    long left = Math.max(0, tableBytes - inUse.stream().mapToLong(ShardHeads::bytesOfTable).sum());
    roomForCopies.addAndGet(left - givenToCopies);
    givenToCopies = left;
    inUse.stream().takeWhile(_ -> roomForCopies.get() < 0).forEach(ShardHeads::dropCopies);
  }

  /** No shard from here on is in use. */
  int shards() {
    return shards.size();
  }

  List<ShardHeads> inUse() {
    return inUse;
  }

  /** The changes below this number are synced. Only the writing thread sees the others. */
  long synced() {
    return synced;
  }

  void onSynced(long number) {
    synced = number;
  }

  void onAdded(ShardHeads shard) {
    if (shard.heldBytes() > Math.max(SHARD_BYTES, largestBytes())) {
      largest = shard;
    }
  }

  /** Whether changes must wait until some are sealed. */
  boolean isFull() {
    return pool.heldBytes() > limitBytes || largestBytes() > 4 * SHARD_BYTES;
  }

  /** How far sealing is behind: 0 while it keeps up, and 1 well before commits must wait. */
  double pressure() {
    double ofAll = ((double) pool.heldBytes() / limitBytes - 0.77) / 0.1;
    return Math.clamp(Math.max(ofAll, (double) largestBytes() / SHARD_BYTES - 1), 0, 1);
  }

  private long largestBytes() {
    return largest instanceof ShardHeads shard ? shard.heldBytes() : 0;
  }

  /** The changes below this number are due, however much room there is. */
  void setDueBelow(long number) {
    dueBelow = Math.max(dueBelow, number);
  }

  boolean isDue(ShardHeads shard) {
    long oldest = shard.oldestNumber();
    long mostAge = pool.heldBytes() > roundBytes / 2 ? roundBytes / 2 : roundBytes;
    return oldest < synced
        && (oldest < dueBelow
            || shard.ageBytes() > mostAge
            || shard.heldBytes() > SHARD_BYTES
            || isFull());
  }

  /** A stripe syncs its payloads once it has so many, unless something waits for them. */
  long bytesToGather() {
    return Math.min(changeBytes / 64, MOST_BYTES_TO_GATHER);
  }

  /** It changes whenever it is worth looking for shards that are due. */
  long stage() {
    return pool.takenBytes() / Math.max(1, changeBytes / 256) + dueBelow;
  }

  long takenBytes() {
    return pool.takenBytes();
  }

  long unsealedWeight() {
    return inUse.stream().mapToLong(ShardHeads::unsealedWeight).sum();
  }

  /** The lowest number that the journal must keep. */
  long oldestNumber() {
    return inUse.stream().mapToLong(ShardHeads::oldestNumber).min().orElse(Changes.NO_NUMBER);
  }
}
