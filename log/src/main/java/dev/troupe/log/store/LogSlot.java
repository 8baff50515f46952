package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One name on one disk: its entry, which of its blocks are here, and those not yet in a run's row.
 */
final class LogSlot {
  static final long NEVER = Long.MAX_VALUE;

  private static final int HEADER_BYTES = 1 + 9 * Long.BYTES;

  /** Those between a row's format and its entry. */
  private static final int BYTES_OF_FIGURES = 7 * Long.BYTES;

  private static final byte[] NOTHING = {};

  /** Blocks are deleted once they are over their limit by this part of it, so many at a time. */
  private static final int SLACK = 16;

  private static final long MOST_SLACK_MILLIS = 3_600_000;

  /** Its time in the index while it has amendments to apply. All other times are later. */
  static final long TO_AMEND = 0;

  /**
   * A smaller last run waits in the head's row, or a quiet log would need a read for each block.
   */
  private static final int LEAST_RUN_BYTES = 1 << 10;

  final int shard;
  final Bytes name;
  SeatEntry entry;

  /** It has all changes below this number of the journal. */
  long writtenBelow;

  /** The place among its shard's {@link Changes} of the last that it has. */
  long place = Changes.NOWHERE;

  /** That of its head, as it was read or last written. */
  byte @Nullable [] row;

  /** The records up to this offset have expired. */
  long floor;

  /** Up to this offset it has filed every block that is still to be had. */
  long whole;

  /** The highest offset that it has ever filed. */
  long top;

  /** The least time, and the least {@link Block#bytesThrough}, of the blocks that expire next. */
  long oldestMillis = NEVER;

  /** Once the log was weighed, this also counts the later bytes that amendments have freed. */
  long oldestBytes = NEVER;

  /** It has applied the amendments up to this offset; see {@link Amender}. */
  long amended;

  /** Up to this offset its records have lost their payloads to a cut. */
  long cleared;

  /** Until then its oldest block may not go. It is not stored, but found out again. */
  long notDueBefore;

  /** Consecutive blocks, up to its position, which end at {@link #runLast}. */
  ByteBuffer run = ByteBuffer.wrap(NOTHING);

  long runLast;

  /** Whether it had a run or a stray when it was made. */
  private final boolean hadBlocks;

  /** No run in a row ends above this offset. */
  private long storedTop;

  private @Nullable RecentRuns recent;

  /** As it is in the index. */
  private long expiry = NEVER;

  /** The bytes of records that its head's row counts for. */
  private int counted;

  /** From its head's row, if it has one. */
  LogSlot(int shard, Bytes name, byte @Nullable [] row) {
    this.shard = shard;
    this.name = name;
    this.row = row;
    if (row != null) {
      entry = read(row);
      counted = row[0] != LogLayout.FORMAT ? bytesInHead() : 0;
    } else {
      entry = new SeatEntry(name, Ballot.NONE, Head.NONE);
    }
    hadBlocks = oldestMillis != NEVER;
    storedTop = top;
  }

  /** {@code kept} is what {@link #recentToKeep} gave together with its row. */
  void setRecent(byte[] kept) {
    recent = new RecentRuns(kept);
  }

  byte @Nullable [] recentToKeep() {
    return row == null || entry.head().chain() == null ? null : recent().toArray();
  }

  private RecentRuns recent() {
    if (recent == null) {
      recent = RecentRuns.above(hadBlocks ? storedTop : 0);
    }
    return recent;
  }

  /** Visits the keys and rows of the runs that end above an offset. */
  void scanRuns(Draft draft, RunRows runs, long after, BiPredicate<byte[], byte[]> visitor) {
    if (after >= recent().from() && recent().allMatch(runs::isInPlace)) {
      var _ =
          recent()
              .visitAbove(
                  after,
                  (last, stored) -> {
                    draft.onTouched(stored.length);
                    return visitor.test(LogLayout.runKey(shard, name, last), stored);
                  });
    } else {
      scan(
          draft,
          LogLayout.runKey(shard, name, after + 1),
          LogLayout.runKey(shard, name, Long.MAX_VALUE),
          visitor);
    }
  }

  /** The run of this key is about to be deleted or replaced. */
  void onRunChanging(byte[] key) {
    recent().forgetThrough(LogLayout.lastOfRun(key));
  }

  /** Visits some of its runs or strays. Most slots of a spare, or of a new home, have none. */
  void scan(Draft draft, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    if (hadBlocks) {
      draft.scan(from, to, visitor);
    } else {
      draft.scanChanges(from, to, visitor);
    }
  }

  static long writtenBelowIn(byte @Nullable [] row) {
    return row == null ? 0 : LogLayout.open(row).getLong();
  }

  /** That of the entry in a head's row. */
  static EntryOutline outlineIn(Bytes name, byte @Nullable [] row) {
    if (row == null) {
      return EntryOutline.NONE;
    }
    var in = new PackedInput(row, LogLayout.open(row).position() + BYTES_OF_FIGURES);
    return in.peek() < 0
        ? EntryLayout.readOutline(in)
        : EntryOutline.of(EntryLayout.read(name, in));
  }

  private SeatEntry read(byte[] bytes) {
    var in = new PackedInput(bytes, LogLayout.open(bytes).position());
    writtenBelow = in.getLong();
    floor = in.getLong();
    whole = in.getLong();
    top = in.getLong();
    oldestMillis = in.getLong();
    oldestBytes = in.getLong();
    expiry = in.getLong();
    SeatEntry stored = EntryLayout.read(name, in);
    if (in.remaining() > 0) {
      amended = in.getLong();
      cleared = in.getLong();
      run = ByteBuffer.wrap(bytes).slice(in.position(), in.remaining()).position(in.remaining());
      runLast = top;
    }
    return stored;
  }

  private byte[] encoded(PackedOutput out) {
    out.begin(HEADER_BYTES + EntryLayout.mostBytes(entry) + run.position());
    out.put(LogLayout.COUNTED).putLong(writtenBelow).putLong(floor).putLong(whole).putLong(top);
    EntryLayout.put(out.putLong(oldestMillis).putLong(oldestBytes).putLong(expiry), entry);
    if (amended != 0 || cleared != 0 || run.position() > 0) {
      out.putLong(amended).putLong(cleared).putAll(run.array(), run.arrayOffset(), run.position());
    }
    return out.toArray();
  }

  void setNewest(Chain chain, Block newest) {
    entry = new SeatEntry(name, entry.promise(), entry.head().with(chain.with(newest)));
  }

  /** Whether the run, which is not in a row yet, has the record after that offset. */
  boolean hasRunFrom(long after) {
    return run.position() > 0 && run.getLong(0) <= after && after < runLast;
  }

  /** So that the run does not grow in many steps. */
  void expectBlocks(int bytes) {
    run = Buffers.withRoom(run, Math.min(bytes, 2 * Blocks.RUN_BYTES));
  }

  /** The block must follow the run, if there is one. */
  void addToRun(Block block) {
    run = LogLayout.put(Buffers.withRoom(run, block.weight()), block);
    runLast = block.last();
    onKept(block);
  }

  /** Its runs up to there must be deleted. */
  void raiseFloor(long to) {
    floor = Math.max(floor, to);
    whole = Math.max(whole, floor);
  }

  /** The next pass of expiry looks at it, and finds out anew when its blocks expire. */
  void makeDue() {
    oldestBytes = oldestBytes == NEVER ? NEVER : 0;
  }

  void onKept(Block block) {
    oldestMillis = Math.min(oldestMillis, block.timeMillis());
    oldestBytes = Math.min(oldestBytes, block.bytesThrough());
  }

  /** Only together with {@link #write}, or a replay would file the blocks twice. */
  void writeRun(RunRows runs) {
    if (run.position() > 0) {
      byte[] key = LogLayout.runKey(shard, name, runLast);
      if (runLast <= storedTop) {
        runs.deleteIfPresent(key);
      }
      recent().onAdded(runLast, runs.add(key, run));
      storedTop = Math.max(storedTop, runLast);
      boolean liesInItsRow = run.arrayOffset() > 0;
      run = liesInItsRow ? ByteBuffer.wrap(NOTHING) : run.clear();
    }
  }

  /** The blocks of the run, which is empty from now on. */
  List<Block> takeRun() {
    List<Block> blocks = RunRows.plainBlocksIn(run.flip());
    run = ByteBuffer.wrap(NOTHING);
    return blocks;
  }

  /** Brings all its rows up to date, those of the indexes too. */
  void write(Draft draft, RunRows runs, Cutoff by) {
    assert floor <= whole : "%s has a gap at %d, below its floor %d".formatted(name, whole, floor);
    if (run.position() >= LEAST_RUN_BYTES || runLast != top) {
      writeRun(runs);
    }
    draft.count(bytesInHead() - counted);
    counted = bytesInHead();
    long indexed = expiry;
    expiry = expiry(by);
    if (entry.promise().equals(Ballot.NONE)) {
      row = null;
      draft.delete(LogLayout.headKey(shard, name));
    } else {
      row = encoded(draft.scratch());
      draft.put(LogLayout.headKey(shard, name), row);
    }
    if (expiry != indexed && indexed != NEVER) {
      draft.delete(LogLayout.expiryKey(indexed, shard, name));
    }
    if (expiry != indexed && expiry != NEVER) {
      draft.put(LogLayout.expiryKey(expiry, shard, name), NOTHING);
    }
  }

  boolean isCountedAndIndexedBy(Cutoff by) {
    return counted == bytesInHead() && expiry == expiry(by);
  }

  /** The same, but the index may have it too early. It is then put right at that time. */
  boolean isCountedAndDueBy(Cutoff by) {
    return counted == bytesInHead() && expiry <= expiry(by);
  }

  /** Whether, by its own head, some of its blocks should have gone before that time. */
  boolean isDueBefore(long millis, Cutoff by) {
    return expiry(by) < millis;
  }

  boolean isIndexedBefore(long millis) {
    return expiry < millis;
  }

  private int bytesInHead() {
    return run.position()
        + (entry.head().chain() instanceof Chain chain ? chain.newest().records().length() : 0);
  }

  private long expiry(Cutoff by) {
    if (!(entry.head().chain() instanceof Chain chain)) {
      return NEVER;
    }
    if (Amender.hasWork(this, chain.upkeep())) {
      return TO_AMEND;
    }
    long soonest = Math.max(TO_AMEND + 1, notDueBefore);
    Block newest = chain.newest();
    KeptLimits kept = by.keptOf(name, chain);
    if (oldestBytes <= chain.upkeep().cutBytes()
        || oldestBytes <= newest.bytesBefore() - withSlack(kept.bytes())) {
      return soonest;
    }
    long oldest = oldestMillis == NEVER && newest.hasRecords() ? newest.timeMillis() : oldestMillis;
    long age = Math.min(withSlack(kept.millis()), kept.millis() + MOST_SLACK_MILLIS);
    return oldest == NEVER ? NEVER : Math.max(soonest, oldest + age);
  }

  static long withSlack(long limit) {
    return limit + limit / SLACK;
  }
}
