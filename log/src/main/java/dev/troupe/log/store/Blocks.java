package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.LogReply.Fetched;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The blocks on one disk. A block leaves its head when the next one comes, and is <em>filed</em> if
 * that vouches for it. If this seat has missed the commits that would tell, it is kept as a stray.
 *
 * <p><b>Invariant:</b> a filed block is acknowledged, so any seat may hand it out, whether or not
 * it votes. A stray, or a head's block, is handed out only to one who vouches for it, or once the
 * blocks that could are lost.
 */
public final class Blocks {
  /** A run is written once it is this large. */
  static final int RUN_BYTES = 32 << 10;

  /** What one call reads, at about the most. Its stripe's other jobs wait behind it. */
  static final int EFFORT_BYTES = 512 << 10;

  private static final int REPAIR_BYTES = 128 << 10;

  /** The milliseconds until it looks again at a block that a reader has yet to get. */
  private static final long SOONEST_LOOK = 10_000;

  private static final long LATEST_LOOK = 3_600_000;

  /**
   * What a name lacks.
   *
   * @param wholeThrough the largest offset if it lacks nothing
   * @param gap what to ask for, or null if none was found in time
   * @param bytes about what an answer to that weighs
   */
  public record Lack(long wholeThrough, @Nullable Fetch gap, long bytes) {}

  /**
   * One name, as {@link #list} finds it.
   *
   * @param filedThrough the offset below its head's block
   * @param mayLack if not, {@link #lackOf} has nothing to do
   * @param mayHaveDeleted if not, {@link #deleted} has nothing
   */
  public record Listed(
      Bytes name, boolean hasChain, long filedThrough, boolean mayLack, boolean mayHaveDeleted) {}

  /** A log's blocks up to an offset were written by this time, whatever their stamps say. */
  private record StepBack(Epoch epoch, long after, long millis) {}

  /** Remembered, since a busy log's newest block is always young. */
  private final Map<Bytes, StepBack> stepsBack = new HashMap<>();

  private final Entries entries;
  private final Draft draft;
  private final Amender amender;
  private final RunRows runs;
  private final Remains remains;

  Blocks(Entries entries, Draft draft, RunRows runs, Remains remains) {
    this.runs = runs;
    this.remains = remains;
    this.entries = entries;
    this.draft = draft;
    amender = new Amender(entries, this);
  }

  public Amender amender() {
    return amender;
  }

  /** Gives a slot its next entry. */
  void onChange(LogSlot slot, SeatEntry next) {
    Chain before = slot.entry.head().chain();
    Chain chain = next.head().chain();
    slot.entry = next;
    if (before == null) {
      return;
    }
    long shared = chain == null ? 0 : chain.epoch().sharedThrough(before.epoch());
    boolean hasChangedRows = shared < Math.max(slot.top, slot.whole);
    if (hasChangedRows) {
      forgetAbove(slot, shared);
    }
    if (chain != null && before.newest().count() > 0) {
      hasChangedRows |= onReplaced(slot, before.newest(), chain);
    }
    if (hasChangedRows) {
      entries.write(slot);
    }
  }

  /**
   * Does for the blocks what {@link #onChange} would, if the next one is of the same epoch. It
   * returns false, and does nothing, unless that vouches for the old one. The slot's entry stays
   * behind, and the slot must be written if the draft has changed.
   */
  boolean tryAdvance(LogSlot slot, Block old, Block next) {
    boolean vouches = next.start().vouchesFor(old);
    if (vouches && old.count() > 0 && old.last() > slot.top) {
      var _ = file(slot, old);
    }
    return vouches;
  }

  /** Returns whether it has changed a row. */
  private boolean onReplaced(LogSlot slot, Block old, Chain chain) {
    Block newest = chain.newest();
    if (newest.start().vouchesFor(old)) {
      return old.last() > slot.top && file(slot, old);
    }
    if (old.hasRecords() && old.last() < newest.after()) {
      byte[] row = LogLayout.written(LogLayout.put(ByteBuffer.allocate(old.weight()), old));
      draft.put(LogLayout.strayKey(slot.shard, slot.name, old.end()), row);
      slot.onKept(old);
      slot.top = Math.max(slot.top, old.last());
      return true;
    }
    if (!newest.hasRecords() && newest.end().equals(old.end())) {
      setNewest(slot, chain, old); // Only another seat has deleted it so far.
    }
    return false;
  }

  /** Returns whether it has changed a row. */
  private boolean file(LogSlot slot, Block block) {
    boolean endsRun =
        slot.run.position() > 0
            && (slot.runLast != block.after() || slot.run.position() >= RUN_BYTES);
    if (endsRun) {
      slot.writeRun(runs);
    }
    if (block.hasRecords()) {
      slot.addToRun(block);
    }
    slot.top = Math.max(slot.top, block.last());
    if (follows(slot, block)) {
      slot.whole = Math.max(slot.whole, block.last());
    }
    return endsRun;
  }

  /** Files what {@link #lackOf} has asked for, and gives up what is missing up to an offset. */
  public void onFetched(int shard, Fetch asked, List<Block> found, long goneThrough) {
    LogSlot slot = entries.slot(shard, asked.name());
    if (isOf(slot, asked.epoch())) {
      slot.writeRun(runs);
      Amender.doubtAbove(slot, asked.after());
      slot.whole = Math.max(slot.whole, Math.min(goneThrough, asked.through()));
      found.stream().filter(it -> it.last() > slot.whole).forEach(it -> file(slot, it));
      entries.write(slot);
    }
  }

  /** What to ask for, to learn whether another seat keeps blocks that this one has deleted. */
  public List<Fetch> deleted(int shard, Bytes name) {
    LogSlot slot = entries.slot(shard, name);
    List<Fetch> all = new ArrayList<>();
    if (slot.entry.head().chain() instanceof Chain chain) {
      Block newest = chain.newest();
      if (newest.count() > 0 && !newest.hasRecords()) {
        all.add(
            new Fetch(name, chain.epoch(), newest.end(), newest.after(), newest.last(), 1, false));
      }
      List<Block> filed = consecutive(slot, slot.floor, Long.MAX_VALUE, 1, Detail.OUTLINES);
      Block first = filed.isEmpty() ? newest : filed.getFirst();
      if (slot.whole > 0 && first.previous() != Block.NOBODY) {
        long through = Math.min(first.after(), slot.whole);
        all.add(new Fetch(name, chain.epoch(), first.start(), 0, through, 1, false));
      }
    }
    return all;
  }

  /** Another seat has a block that was {@link #deleted} here. All from there on is missed again. */
  public void onKeptElsewhere(int shard, Fetch asked, Block block) {
    LogSlot slot = entries.slot(shard, asked.name());
    if (!(slot.entry.head().chain() instanceof Chain chain) || !isOf(slot, asked.epoch())) {
      return;
    }
    if (chain.newest().count() > 0 && chain.newest().end().equals(block.end())) {
      setNewest(slot, chain, block);
    } else {
      Amender.doubtAbove(slot, block.after());
      slot.floor = Math.min(slot.floor, block.after());
      slot.whole = Math.min(slot.whole, block.after());
      slot.onKept(block); // Its run may still be here, with only the floor above it.
    }
    entries.write(slot);
  }

  /** Up to this offset it needs none of the blocks that a seat with that chain has. */
  public long wholeThrough(int shard, Bytes name, Chain theirs) {
    LogSlot slot = entries.slot(shard, name);
    if (!(slot.entry.head().chain() instanceof Chain chain)) {
      return 0;
    }
    long whole = wholeThrough(slot, chain);
    Block newest = chain.newest();
    if (whole == newest.after() && newest.end().equals(theirs.newest().end())) {
      whole = newest.last(); // The other may have filed it, for a commit that came to nothing.
    }
    return whole >= chain.epoch().sharedThrough(theirs.epoch()) ? Long.MAX_VALUE : whole;
  }

  private static boolean lacks(LogSlot slot) {
    return slot.entry.head().chain() instanceof Chain chain && !follows(slot, chain.newest());
  }

  /** If not, it lacks nothing for as long as each commit adds just the next block. */
  static boolean mayComeToLack(LogSlot slot) {
    return lacks(slot)
        || (slot.entry.head().chain() instanceof Chain chain
            && slot.top > Math.max(slot.whole, chain.newest().after()));
  }

  /** So many of a shard's names above one, or all that are left. It reads no blocks. */
  public List<Listed> list(int shard, Bytes after, int count) {
    List<Listed> page = new ArrayList<>();
    entries.scanWithBlocks(
        shard,
        after,
        (stored, entry, mayLack) ->
            page.add(listed(stored, entry, mayLack)) && page.size() < count);
    return page;
  }

  private static Listed listed(LogSlot stored, SeatEntry entry, boolean mayLack) {
    if (!(entry.head().chain() instanceof Chain chain)) {
      return new Listed(entry.name(), false, 0, false, false);
    }
    Block newest = chain.newest();
    boolean mayHaveDeleted =
        (stored.whole > 0 && !stored.hasFirst) || (newest.count() > 0 && !newest.hasRecords());
    return new Listed(entry.name(), true, newest.after(), mayLack || lacks(stored), mayHaveDeleted);
  }

  /** Looks for the name's lowest gap. */
  public Lack lackOf(int shard, Bytes name) {
    LogSlot slot = entries.slot(shard, name);
    long enough = draft.bytesTouched() + EFFORT_BYTES;
    while (slot.entry.head().chain() instanceof Chain chain && !follows(slot, chain.newest())) {
      if (draft.bytesTouched() >= enough) {
        return new Lack(slot.whole, null, 0);
      }
      List<Block> next = consecutive(slot, slot.whole, Long.MAX_VALUE, RUN_BYTES, Detail.OUTLINES);
      Block first = next.isEmpty() ? chain.newest() : next.getFirst();
      if (!follows(slot, first)) {
        Mark end = first.start();
        var gap =
            new Fetch(name, chain.epoch(), end, slot.whole, end.offset(), REPAIR_BYTES, false);
        return new Lack(slot.whole, gap, expectedBytes(gap, first));
      }
      slot.whole = next.getLast().last();
      entries.write(slot);
    }
    return new Lack(Long.MAX_VALUE, null, 0);
  }

  /** Judged by the records below the block that ends the gap, or by its own if they are larger. */
  private static long expectedBytes(Fetch gap, Block above) {
    long ofRecord =
        Math.max(above.bytesBefore() / above.after(), above.weight() / Math.max(1, above.count()));
    long records = Math.min(gap.through() - gap.after(), REPAIR_BYTES);
    return Math.min(ofRecord * records, REPAIR_BYTES + Math.max(ofRecord, above.weight()));
  }

  public Fetched read(int shard, Fetch fetch, Cutoff cutoff, boolean isOfRoster) {
    LogSlot slot = entries.slot(shard, fetch.name());
    expire(slot, cutoff);
    if (!(slot.entry.head().chain() instanceof Chain chain)
        || Math.max(fetch.after(), slot.amended) < fetch.amended()) {
      return new Fetched(List.of(), 0, isOfRoster);
    }
    long after = Math.max(fetch.after(), slot.floor);
    long through = Math.min(fetch.through(), chain.epoch().sharedThrough(fetch.epoch()));
    List<Block> found =
        consecutive(
            slot, after, through, Math.min(fetch.enoughBytes(), EFFORT_BYTES), fetch.detail());
    long gone = wholeThrough(slot, chain);
    Block unfiled = chain.newest();
    if (found.isEmpty()
        && fetch.known().offset() <= slot.top
        && draft.get(LogLayout.strayKey(shard, slot.name, fetch.known())) instanceof byte[] stray) {
      unfiled = LogLayout.block(ByteBuffer.wrap(stray));
    }
    if (unfiled.count() > 0 && fetch.known().vouchesFor(unfiled)) {
      boolean isNext =
          found.isEmpty() ? unfiled.last() > after : unfiled.after() == found.getLast().last();
      if (!unfiled.hasRecords()) {
        gone = Math.max(gone, unfiled.last());
      } else if (isNext && unfiled.after() < through) {
        found.add(unfiled);
      }
    }
    if (!found.isEmpty()) {
      gone = Math.min(gone, found.getFirst().after());
    }
    List<Block> blocks =
        found.stream().map(it -> fetch.keysOnly() ? it.withoutPayloads() : it).toList();
    return new Fetched(blocks, Math.min(gone, through), isOfRoster);
  }

  /** The first filed block within a gap, or else the first stray. */
  public List<Block> lowestIn(int shard, Fetch gap) {
    LogSlot slot = entries.slot(shard, gap.name());
    if (!(slot.entry.head().chain() instanceof Chain chain)) {
      return List.of();
    }
    long through = Math.min(gap.through(), chain.epoch().sharedThrough(gap.epoch()));
    List<Block> found = consecutive(slot, gap.after(), through, 1, Detail.WHOLE);
    if (found.isEmpty() && gap.after() < through) {
      slot.scan(
          draft,
          LogLayout.strayKey(shard, slot.name, new Mark(gap.after() + 1, 0)),
          LogLayout.strayKey(shard, slot.name, new Mark(through + 1, 0)),
          (_, row) -> {
            Block stray = LogLayout.block(ByteBuffer.wrap(row));
            if (stray.after() >= gap.after()) {
              found.add(stray);
            }
            return found.isEmpty();
          });
    }
    return found;
  }

  /**
   * Deletes some blocks up to an offset, since other seats keep them. Returns whether that was all.
   */
  public boolean drop(int shard, Bytes name, long through) {
    LogSlot slot = entries.slot(shard, name);
    if (slot.oldestMillis == LogSlot.NEVER) {
      return true;
    }
    long floor = slot.floor;
    boolean isDone = deleteWhile(slot, Discarding.DROPPED, block -> block.last() <= through);
    slot.whole = slot.floor = floor;
    entries.write(slot);
    return isDone;
  }

  void expire(LogSlot slot, Cutoff cutoff) {
    if (!(slot.entry.head().chain() instanceof Chain chain)
        || !amender.catchUp(slot, chain.upkeep())) {
      return;
    }
    slot.notDueBefore = 0;
    if (cutoff.covers(slot.name, chain, slot.oldestMillis, slot.oldestBytes)) {
      deleteWhile(slot, Discarding.EXPIRED, block -> mayGo(slot, chain, block, cutoff));
      stepsBack.computeIfPresent(slot.name, (_, step) -> step.after() > slot.floor ? step : null);
      slot.whole = Math.max(slot.whole, slot.floor);
      entries.write(slot);
    }
    Block newest = chain.newest();
    if (slot.oldestMillis == LogSlot.NEVER
        && newest.hasRecords()
        && cutoff.covers(slot.name, chain, newest)) {
      if (mayGo(slot, chain, newest, cutoff)) {
        setNewest(slot, chain, newest.withRecords(Bytes.EMPTY));
        remains.onRecordsLeft(Discarding.EXPIRED);
      }
      entries.write(slot);
    }
  }

  /** If only its keys or its reader keep a block, the slot is looked at again later. */
  private boolean mayGo(LogSlot slot, Chain chain, Block block, Cutoff cutoff) {
    if (!cutoff.covers(slot.name, chain, block)) {
      return false;
    }
    KeptLimits kept = cutoff.keptOf(slot.name, chain);
    if (kept.keepsUnmarked(chain, block.last())) {
      long now = Math.max(0, cutoff.millis());
      slot.notDueBefore =
          now + Math.clamp((now - block.timeMillis()) / 16, SOONEST_LOOK, LATEST_LOOK);
      return false;
    }
    long keyMillis = kept.keyMillis();
    if (keyMillis > 0 && block.timeMillis() + keyMillis > cutoff.millis() && block.hasKeys()) {
      long writtenBy = writtenBy(slot.name, chain, block, keyMillis);
      if (writtenBy + keyMillis > cutoff.millis()) {
        boolean isAhead = cutoff.millis() != Cutoff.NO_TIME && writtenBy > cutoff.millis();
        slot.notDueBefore = (isAhead ? cutoff.millis() : writtenBy) + LogSlot.withSlack(keyMillis);
        return false;
      }
    }
    return true;
  }

  /** A block that was stamped by a clock far ahead is no younger than one that follows it. */
  private long writtenBy(Bytes name, Chain chain, Block block, long keyMillis) {
    Block newest = chain.newest();
    long millis = block.timeMillis();
    if (stepsBack.get(name) instanceof StepBack step
        && step.epoch().equals(chain.epoch())
        && block.last() <= step.after()) {
      millis = Math.min(millis, step.millis());
    }
    if (millis > newest.timeMillis() + keyMillis) {
      millis = newest.timeMillis();
      stepsBack.put(name, new StepBack(chain.epoch(), newest.after(), millis));
    }
    return millis;
  }

  /**
   * Raises the floor over the oldest blocks that are not wanted, and deletes such strays and the
   * runs below it. Returns whether it has got to the end of those.
   */
  private boolean deleteWhile(LogSlot slot, Discarding why, Predicate<Block> isUnwanted) {
    slot.oldestMillis = slot.oldestBytes = LogSlot.NEVER;
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    long enough = draft.bytesTouched() + EFFORT_BYTES;
    slot.scanRuns(
        draft,
        runs,
        slot.floor,
        (key, row) -> {
          boolean isTired = draft.bytesTouched() >= enough && !rows.isEmpty();
          return raiseFloor(slot, runs.blocksOf(row, false), isTired ? _ -> false : isUnwanted)
              && rows.put(key, row) == null;
        });
    boolean isDone = draft.bytesTouched() < enough || rows.isEmpty();
    rows.keySet().forEach(slot::onRunChanging);
    rows.forEach((key, row) -> runs.delete(key, row, why));
    if (slot.oldestMillis == LogSlot.NEVER) {
      List<Block> waiting = slot.takeRun();
      var _ = raiseFloor(slot, waiting, isUnwanted);
      waiting.stream().filter(it -> it.last() > slot.floor).forEach(slot::addToRun);
    }
    deleteStrays(slot, stray -> stray.last() <= slot.whole || isUnwanted.test(stray));
    remains.onRecordsLeft(why);
    return isDone;
  }

  /** Returns whether it has got above all of the run. */
  private static boolean raiseFloor(LogSlot slot, List<Block> run, Predicate<Block> isUnwanted) {
    for (Block block : run) {
      if (block.last() > slot.floor && !isUnwanted.test(block)) {
        slot.onKept(block);
        return false;
      }
      slot.floor = Math.max(slot.floor, block.last());
      slot.hasFirst = false;
    }
    return true;
  }

  /**
   * Gives each filed block that has a record in the range the records of its image. What those
   * replace leaves the files. The slot must be written afterwards.
   */
  void rewrite(LogSlot slot, long after, long through, UnaryOperator<Block> change) {
    UnaryOperator<Block> within =
        block -> block.last() > after && block.after() < through ? change.apply(block) : block;
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    slot.scanRuns(
        draft,
        runs,
        after,
        (key, row) ->
            runs.blocksOf(row, false).getFirst().after() < through && rows.put(key, row) == null);
    rows.keySet().forEach(slot::onRunChanging);
    rows.forEach((key, row) -> runs.rewrite(key, row, within));
    slot.run = RunRows.plain(slot.takeRun().stream().map(within).toList());
    remains.onRecordsLeft(Discarding.ERASED);
  }

  void deleteNeedlessStrays(LogSlot slot) {
    deleteStrays(slot, stray -> stray.last() <= slot.whole);
    remains.onRecordsLeft(Discarding.ERASED);
  }

  private void deleteStrays(LogSlot slot, Predicate<Block> isUnwanted) {
    List<Block> strays = new ArrayList<>();
    slot.scan(
        draft,
        LogLayout.strayKey(slot.shard, slot.name, new Mark(0, 0)),
        LogLayout.strayKey(slot.shard, slot.name, new Mark(Long.MAX_VALUE, 0)),
        (_, row) -> strays.add(LogLayout.block(ByteBuffer.wrap(row))));
    for (Block stray : strays) {
      if (isUnwanted.test(stray)) {
        draft.delete(LogLayout.strayKey(slot.shard, slot.name, stray.end()));
      } else {
        slot.onKept(stray);
      }
    }
  }

  /** The log has gone back to this offset, so what is filed above it is of another history. */
  private void forgetAbove(LogSlot slot, long offset) {
    slot.writeRun(runs);
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    slot.scanRuns(draft, runs, offset, (key, row) -> rows.put(key, row) == null);
    rows.keySet().forEach(slot::onRunChanging);
    rows.forEach(
        (key, row) -> {
          if (offset > slot.floor && runs.blocksOf(row, false).getFirst().last() <= offset) {
            runs.blocksOf(row, true).stream()
                .filter(block -> block.last() > slot.floor && block.last() <= offset)
                .forEach(slot::addToRun);
          }
          runs.delete(key, row, Discarding.DROPPED);
        });
    remains.onRecordsLeft(Discarding.DROPPED);
    deleteStrays(slot, stray -> stray.last() > offset);
    Amender.doubtAbove(slot, offset);
    slot.hasFirst = false;
    slot.floor = Math.min(slot.floor, offset);
    slot.whole = Math.min(slot.whole, offset);
    slot.top = Math.min(slot.top, offset);
  }

  /**
   * The first filed block with records in the range, and those that follow it without a gap. See
   * {@link RunRows#blocksOf}.
   */
  List<Block> consecutive(LogSlot slot, long after, long through, int enoughBytes, Detail detail) {
    List<Block> found = new ArrayList<>();
    if (after >= Math.min(through, slot.top)) {
      return found;
    }
    var reader =
        new Object() {
          long bytes;
          boolean goesOn = true;

          boolean take(List<Block> run) {
            for (int i = 0; goesOn && i < run.size(); i++) {
              Block block = run.get(i);
              goesOn =
                  block.after() < through
                      && (found.isEmpty() || found.getLast().last() == block.after());
              if (goesOn && block.last() > after) {
                found.add(block);
                bytes += block.weight();
                goesOn = bytes < enoughBytes && block.last() < through;
              }
            }
            return goesOn;
          }
        };
    if (!slot.hasRunFrom(after)) {
      slot.scanRuns(
          draft,
          runs,
          after,
          (_, row) ->
              reader.take(
                  detail == Detail.KEYS
                      ? runs.keysOf(row, after, through)
                      : runs.blocksOf(row, detail == Detail.WHOLE)));
    }
    if (reader.goesOn) {
      reader.take(RunRows.plainBlocksIn(slot.run.duplicate().flip()));
    }
    return found;
  }

  private static long wholeThrough(LogSlot slot, Chain chain) {
    return follows(slot, chain.newest())
        ? Math.max(slot.whole, chain.newest().after())
        : slot.whole;
  }

  /** Whether nothing is missing below the block. */
  private static boolean follows(LogSlot slot, Block block) {
    return block.after() <= slot.whole || block.previous() == Block.NOBODY;
  }

  private static boolean isOf(LogSlot slot, Epoch epoch) {
    return slot.entry.head().chain() instanceof Chain chain && chain.epoch().equals(epoch);
  }

  private static void setNewest(LogSlot slot, Chain chain, Block newest) {
    SeatEntry entry = slot.entry;
    slot.entry =
        new SeatEntry(entry.name(), entry.promise(), entry.head().with(chain.with(newest)));
  }
}
