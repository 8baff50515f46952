package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.memory.RowTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The shards of one store, and the {@link Log} that they share. A log that is half waste is
 * shortened at its old end, faster than it grows, and the rows there that are still live are
 * written again.
 */
final class StoredShards {
  /** The least that is taken from the log at a time is this share of the memory, up to a limit. */
  private static final int STEPS_PER_BUDGET = 64;

  private static final int LARGEST_LEAST_STEP = 32 << 10;

  /** After a mass of removals, no commit reads more of the log on their account than this. */
  private static final int MOST_CATCHING_UP = 256 << 10;

  /** The rows that had no room in memory are committed after so much of the log. */
  private static final int BYTES_PER_COMMIT = 2 << 20;

  private final Cells cells;
  private final Batch batch;
  private final Watched watched;
  private final long seed;
  private final Log log;
  private final int leastStep;
  private final List<StoredShard> all = new ArrayList<>();
  private @Nullable StoredShard[] byNumber = {};
  private long seenBytes;
  private long logBytesAtCommit;

  /** Rebuilds them, which takes one pass over the settled dots and one over the log. */
  StoredShards(Table table, Batch batch, Cells cells, Watched watched, long seed) {
    this.cells = cells;
    this.batch = batch;
    this.watched = watched;
    this.seed = seed;
    log = new Log(table, batch);
    leastStep = Math.clamp(cells.budget() / STEPS_PER_BUDGET, 1, LARGEST_LEAST_STEP);
    cells.clear();
    scan(
        table,
        Layout.ALL_OLD_PAGES,
        (_, _) -> {
          throw new StorageException(
              "an earlier version wrote it. Move the folder 'state' away, and the other nodes fill it again",
              false,
              null);
        });
    var settled = new TreeMap<Integer, Dots>();
    scan(
        table,
        Layout.ALL_DOTS,
        (dot, _) ->
            Layout.addDot(settled.computeIfAbsent(Layout.shard(dot), _ -> new Dots()), dot));
    settled.forEach((number, dots) -> add(number, dots));
    log.replay(new Replaying(settled));
    logBytesAtCommit = log.bytes();
    scan(
        table,
        Layout.ALL_SEEN,
        (entry, seen) -> {
          get(Layout.shard(entry)).replaySeen(seen);
          seenBytes += seen.length;
        });
    if (cells.isOverdrawn()) {
      log.reread(new SettlingOverflow(), BYTES_PER_COMMIT);
      all.forEach(StoredShard::endReplay);
    }
    // Those that have no note of the dots seen yet have not been packed.
    all.forEach(shard -> shard.causalContext().pack());
  }

  /** A shard, unless nothing has ever been asked of it. */
  @Nullable StoredShard find(int number) {
    return number < byNumber.length ? byNumber[number] : null;
  }

  /** A shard, which may be empty. */
  StoredShard get(int number) {
    StoredShard shard = find(number);
    return shard != null ? shard : add(number, new Dots());
  }

  /** In no special order. The caller must not change the list. */
  List<StoredShard> all() {
    return all;
  }

  /** Puts the changes into the batch. */
  void prepareCommit() {
    long excess = log.bytes() - 2 * (cells.contentBytes() + seenBytes);
    if (excess > leastStep) {
      long grown = Math.max(0, log.bytes() - logBytesAtCommit);
      log.dropOldest(3 * grown + Math.min(excess, MOST_CATCHING_UP), new Shortening(Settling.NONE));
    }
    log.writePage();
    logBytesAtCommit = log.bytes();
  }

  /**
   * Frees a little memory. Presence stays while it fits well, since each such row will be removed.
   */
  void settleOldest() {
    long presence = 0;
    for (StoredShard shard : all) {
      presence += shard.recent.ephemeralFootprint();
    }
    boolean fits = presence < cells.budget() / 3 * 2;
    log.dropOldest(leastStep, new Shortening(fits ? Settling.LASTING : Settling.ALL));
  }

  /** Unlearns a shard's removals, its recent rows, and up to {@code limit} settled ones. */
  void forget(int number, int limit) {
    seenBytes += get(number).forget(limit);
    if (cells.contentBytes() == 0) {
      // A node that has handed everything over leaves nothing behind.
      log.dropAll();
      all.forEach(shard -> seenBytes += shard.saveSeenUnlessNewerThan(Long.MAX_VALUE));
    }
    log.writePage();
  }

  /** See {@link FactStore#retire}. */
  void retire(int number, Dots dots) {
    seenBytes += get(number).retire(dots);
  }

  private StoredShard add(int number, Dots settled) {
    var recent = new RowTree(cells, Layout.RESERVED_ROWS, seed);
    var shard = new StoredShard(number, settled, recent, log, batch, watched);
    if (number >= byNumber.length) {
      byNumber = Arrays.copyOf(byNumber, number + 1);
    }
    byNumber[number] = shard;
    all.add(shard);
    return shard;
  }

  private final class Replaying implements Log.Reader {
    private final Map<Integer, Dots> settled;

    Replaying(Map<Integer, Dots> settled) {
      this.settled = settled;
    }

    @Override
    public void onRow(int shard, long page, byte[] entry, byte[] value) {
      get(shard).replayRow(entry, value, !cells.isOverdrawn());
    }

    @Override
    public void onRemoval(int shard, long page, Bytes dots) {
      get(shard).replayRemoval(dots);
    }

    @Override
    public void onForgotten(int shard, long page) {
      get(shard).replayForgetting(page, settled.getOrDefault(shard, new Dots()));
    }
  }

  private final class SettlingOverflow implements Log.Reader {
    @Override
    public void onRow(int shard, long page, byte[] entry, byte[] value) {
      get(shard).settleIfOverflowed(page, entry, value);
    }

    @Override
    public void onRemoval(int shard, long page, Bytes dots) {}

    @Override
    public void onForgotten(int shard, long page) {}
  }

  /** Which of the live rows in a page that is dropped move to the table. */
  private enum Settling {
    NONE,
    LASTING,
    ALL
  }

  /** Saves what still matters of a page that is dropped. */
  private final class Shortening implements Log.Reader {
    private final Settling settling;

    Shortening(Settling settling) {
      this.settling = settling;
    }

    @Override
    public void onRow(int number, long page, byte[] entry, byte[] value) {
      StoredShard shard = get(number);
      if (shard.isCurrent(page, entry, value)) {
        boolean settles =
            switch (settling) {
              case NONE -> false;
              case LASTING -> !Row.isEphemeral(Layout.writer(entry));
              case ALL -> true;
            };
        if (settles) {
          shard.settle(entry, value);
        } else {
          log.addRow(number, entry, value);
        }
      }
    }

    @Override
    public void onRemoval(int shard, long page, Bytes dots) {
      seenBytes += get(shard).saveSeenUnlessNewerThan(page);
    }

    @Override
    public void onForgotten(int shard, long page) {}
  }

  private static void scan(Table table, byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    table.scan(
        prefix,
        Places.after(prefix),
        (entry, value) -> {
          visitor.accept(entry, value);
          return true;
        });
  }
}
