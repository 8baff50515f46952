package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Hiding;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.LogReply.Fetched;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The blocks on one disk. A block leaves its head when the next one comes, and is <em>filed</em> if
 * that vouches for it. If this seat has missed the commits that would tell, it is kept as a stray.
 *
 * <p><b>Invariant:</b> a filed block is acknowledged, so any seat may hand it out, whether or not
 * it votes. A stray, or a head's block, is handed out only to one who vouches for it, or once the
 * blocks that could are lost.
 *
 * <p><b>Invariant:</b> all records up to a log's floor have expired on terms that a majority has
 * confirmed. The floor only rises within a history, and nothing below it is ever fetched again.
 */
public final class Blocks {
  /** A run is written once it is this large. */
  static final int RUN_BYTES = 32 << 10;

  /** What one call reads, at about the most. Its stripe's other jobs wait behind it. */
  static final int EFFORT_BYTES = 512 << 10;

  private static final int REPAIR_BYTES = 128 << 10;

  /** About 3,000 names. A shard may have 40,000, and its pages follow each other. */
  private static final int LISTING_BYTES = 1 << 20;

  /**
   * What a name lacks.
   *
   * @param wholeThrough the largest offset if it lacks nothing
   * @param floor see {@link Fetched#floor}
   * @param gap what to ask for, or null if none was found in time
   * @param bytes about what an answer to that weighs
   * @param isDamage whether damage on this disk may have made the gap, in this start or an earlier
   * @param hasStray whether this disk has the gap's last block, for which it could not vouch then
   * @param isAmended whether amendments wait for it. Until then this seat answers no reads
   */
  public record Lack(
      long wholeThrough,
      long floor,
      @Nullable Fetch gap,
      long bytes,
      boolean isDamage,
      boolean hasStray,
      boolean isAmended) {}

  /**
   * One name with a chain, as {@link #list} finds it.
   *
   * @param filedThrough the offset below its head's block
   * @param mayLack if not, {@link #lackOf} has nothing to do
   */
  public record Listed(Bytes name, long filedThrough, boolean mayLack) {}

  /**
   * Some of a shard's names, in order.
   *
   * @param through the last name that was looked at, or none if the shard has no more
   * @param isSuspect see {@link #setSuspect}
   */
  public record Listing(List<Listed> names, Optional<Bytes> through, boolean isSuspect) {}

  /** A log of which a damaged run has been discarded. */
  public record Gapped(int shard, Bytes name) {}

  private final Entries entries;
  private final Draft draft;
  private final Amender amender;
  private final Pruner pruner;
  private final RunRows runs;
  private final Losses losses;
  private final CarriedRecords carried;
  private final Remains remains;

  Blocks(Entries entries, Draft draft, RunRows runs, Remains remains) {
    this.runs = runs;
    this.remains = remains;
    this.entries = entries;
    this.draft = draft;
    losses = new Losses(draft);
    carried = new CarriedRecords(this, draft);
    amender = new Amender(entries, this, new UntoldLogs(entries, draft), carried);
    pruner = new Pruner(entries, draft, runs, remains, carried);
  }

  public Amender amender() {
    return amender;
  }

  /** Those since the last call. */
  public List<Gapped> takeGapped() {
    return runs.takeGapped();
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
      pruner.forgetAbove(slot, shared);
      losses.forgetAbove(slot, shared);
    }
    if (hasChangedRows && shared == 0) {
      carried.forget(slot);
      runs.onWhole(slot);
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
      keepAsStray(slot, old);
      return true;
    }
    if (!newest.hasRecords() && newest.end().equals(old.end())) {
      slot.setNewest(chain, old); // Only another seat has deleted it so far.
    }
    return false;
  }

  void keepAsStray(LogSlot slot, Block block) {
    byte[] row = LogLayout.written(LogLayout.put(ByteBuffer.allocate(block.weight()), block));
    draft.put(LogLayout.strayKey(slot.shard, slot.name, block.end()), row);
    slot.onKept(block);
    slot.top = Math.max(slot.top, block.last());
  }

  /** Returns whether it has changed a row. */
  boolean file(LogSlot slot, Block block) {
    boolean endsRun =
        slot.run.position() > 0
            && (slot.runLast != block.after() || slot.run.position() >= RUN_BYTES);
    if (endsRun) {
      slot.writeRun(runs);
    }
    assert block.count() > 0 : "it files a block without offsets";
    slot.top = Math.max(slot.top, block.last());
    if (block.hasRecords()) {
      slot.addToRun(block);
      slot.whole = Math.max(slot.whole, follows(slot, block) ? block.last() : 0);
    } else if (isOldest(slot, block)) {
      slot.raiseFloor(block.last()); // If not, it may have had an amendment, and is a gap.
    }
    return endsRun;
  }

  /** Files what {@link #lackOf} has asked for, and gives up what is missing up to an offset. */
  public void onFetched(int shard, Fetch asked, List<Block> found, long goneThrough) {
    LogSlot slot = entries.slot(shard, asked.name());
    if (isOf(slot, asked.epoch())) {
      slot.whole = Math.max(slot.whole, Math.min(goneThrough, asked.through()));
      long whole = slot.whole;
      fileAll(slot, asked.after(), found.stream().filter(it -> it.last() > whole).toList());
    }
  }

  /** Files blocks from another disk, which lie above an offset, and writes the slot. */
  void fileAll(LogSlot slot, long after, List<Block> found) {
    slot.writeRun(runs);
    Amender.doubtAbove(slot, after);
    found.forEach(it -> file(slot, it));
    entries.write(slot);
  }

  /** What is given up of that gap has not expired: it is lost, up to this offset. */
  public void onLost(int shard, Fetch asked, long through) {
    LogSlot slot = entries.slot(shard, asked.name());
    if (isOf(slot, asked.epoch())) {
      long end = Math.min(through, asked.through());
      List<Block> above = consecutive(slot, end, Long.MAX_VALUE, 1, Detail.OUTLINES);
      Block next = requireNonNull(slot.entry.head().chain()).newest();
      losses.add(slot, end, (above.isEmpty() ? next : above.getFirst()).timeMillis());
    }
  }

  /**
   * Another seat has this floor, and none has the gap that {@link #lackOf} has asked for. This
   * raises the floor towards that one, by a bounded step.
   */
  public void onExpiredElsewhere(int shard, Fetch asked, long floor) {
    LogSlot slot = entries.slot(shard, asked.name());
    if (isOf(slot, asked.epoch())) {
      long to = Math.min(floor, asked.through());
      // Among them may be a text whose withdrawal it will never see, so they are wiped soon.
      if (pruner.deleteWhile(slot, Discarding.DROPPED, block -> block.last() <= to)) {
        slot.raiseFloor(to);
      }
      entries.write(slot);
    }
  }

  /** Whether this seat would learn something from another's entry. */
  public boolean isBehind(int shard, EntryDigest theirs) {
    return theirs.addsTo(
        entries.outlineIfWhole(shard, theirs.name()) instanceof EntryOutline own
            ? new EntryDigest(theirs.name(), own.promise(), own.version())
            : entries.get(shard, theirs.name()).digest());
  }

  /** Up to this offset it needs none of the blocks that a seat with that chain has. */
  public long wholeThrough(int shard, Bytes name, Chain theirs) {
    if (entries.outlineIfWhole(shard, name) instanceof EntryOutline own
        && own.newest() instanceof EntryOutline.Newest newest
        && newest.epoch() == theirs.epoch().id()) {
      return (newest.end().equals(theirs.newest().end()) ? newest.end() : newest.start()).offset();
    }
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
            && (slot.top > Math.max(slot.whole, chain.newest().after())
                || (isEmptied(chain.newest()) && !isOldest(slot, chain.newest()))));
  }

  /** The next of a shard's names above one. It reads no blocks. */
  public Listing list(int shard, Bytes after) {
    List<Listed> names = new ArrayList<>();
    List<Bytes> through = new ArrayList<>();
    long enough = entries.bytesTouched() + LISTING_BYTES;
    entries.skim(
        shard,
        after,
        scanned -> {
          if (scanned.outline.newest() != null) {
            names.add(listed(scanned));
          }
          if (entries.bytesTouched() >= enough || entries.hasRunLong()) {
            through.add(scanned.name());
          }
          return through.isEmpty();
        });
    boolean isSuspect = draft.get(LogLayout.suspectKey(shard)) != null;
    return new Listing(names, through.stream().findAny(), isSuspect);
  }

  /** Notes for the next start whether this spare may have commits that lie in too few zones. */
  public void setSuspect(int shard, boolean is) {
    if (is) {
      draft.put(LogLayout.suspectKey(shard), new byte[0]);
    } else {
      draft.delete(LogLayout.suspectKey(shard));
    }
    entries.onChanged(shard);
  }

  private Listed listed(ScannedEntry scanned) {
    EntryOutline.Newest newest = requireNonNull(scanned.outline.newest());
    return new Listed(
        scanned.name(),
        newest.start().offset(),
        entries.mayLack(scanned) || lacks(scanned.stored()));
  }

  /** Looks for the name's lowest gap. */
  public Lack lackOf(int shard, Bytes name) {
    LogSlot slot = entries.slot(shard, name);
    long enough = draft.bytesTouched() + EFFORT_BYTES;
    while (slot.entry.head().chain() instanceof Chain chain && !follows(slot, chain.newest())) {
      if (draft.bytesTouched() >= enough) {
        return new Lack(slot.whole, slot.floor, null, 0, false, false, false);
      }
      List<Block> next = consecutive(slot, slot.whole, Long.MAX_VALUE, RUN_BYTES, Detail.OUTLINES);
      Block first = next.isEmpty() ? chain.newest() : next.getFirst();
      if (!follows(slot, first)) {
        Mark end = first.start();
        var gap =
            new Fetch(name, chain.epoch(), end, slot.whole, end.offset(), REPAIR_BYTES, false);
        boolean isDamage = slot.whole < runs.damagedThrough(slot);
        boolean hasStray = strayAt(slot, end) != null;
        return new Lack(
            slot.whole,
            slot.floor,
            gap,
            expectedBytes(gap, first),
            isDamage,
            hasStray,
            slot.amended < chain.upkeep().amended());
      }
      slot.whole = next.getLast().last();
      entries.write(slot);
    }
    runs.onWhole(slot);
    return new Lack(Long.MAX_VALUE, slot.floor, null, 0, false, false, false);
  }

  private byte @Nullable [] strayAt(LogSlot slot, Mark end) {
    return end.offset() > slot.top
        ? null
        : draft.get(LogLayout.strayKey(slot.shard, slot.name, end));
  }

  /** Judged by the records below the block that ends the gap, or by its own if they are larger. */
  private static long expectedBytes(Fetch gap, Block above) {
    // Too high after an earlier epoch, whose bytes count and whose records do not.
    long mean = above.bytesBefore() / Math.max(1, above.after() - gap.epoch().began());
    long ofRecord =
        Math.max(Math.min(mean, REPAIR_BYTES), above.weight() / Math.max(1, above.count()));
    long records = Math.min(gap.through() - gap.after(), REPAIR_BYTES);
    long ofAnswer = REPAIR_BYTES + Math.max(ofRecord, above.weight());
    // A gap from offset 0 on has no more than the log ever had, however high its first offset is.
    return Math.min(Math.min(ofRecord * records, above.bytesBefore()), ofAnswer);
  }

  /** It applies the amendments that are due, and deletes nothing. */
  public Fetched read(int shard, Fetch fetch, boolean isOfRoster) {
    LogSlot slot = entries.slot(shard, fetch.name());
    if (!(slot.entry.head().chain() instanceof Chain chain)) {
      return new Fetched(List.of(), 0, isOfRoster, 0);
    }
    var _ = amender.catchUp(slot, chain.upkeep());
    Fetched answer =
        Math.max(fetch.after(), slot.amended) < fetch.amended()
            ? new Fetched(List.of(), 0, isOfRoster, 0)
            : read(slot, chain, fetch, isOfRoster);
    entries.expiries().onRead(slot);
    return fetch.weighs() && isOf(slot, fetch.epoch())
        ? answer.withGoneBytes(goneBytes(slot, chain))
        : answer;
  }

  /** A seat that lacks blocks cannot tell, and one that has yet to weigh them all cannot yet. */
  private long goneBytes(LogSlot slot, Chain chain) {
    long appended = chain.newest().bytesBefore();
    return lacks(slot) ? 0 : Math.max(0, appended - runs.sizes.weigh(slot).orElse(appended));
  }

  private Fetched read(LogSlot slot, Chain chain, Fetch fetch, boolean isOfRoster) {
    long shared = chain.epoch().sharedThrough(fetch.epoch());
    long after = Math.max(fetch.after(), slot.floor);
    long through = Math.min(fetch.through(), shared);
    int enoughBytes = Math.min(fetch.enoughBytes(), EFFORT_BYTES);
    List<Block> found = consecutive(slot, after, through, enoughBytes, fetch.detail());
    Hiding hiding = Hiding.of(fetch.hiding());
    long hidden = 0;
    if (hiding != null && !found.isEmpty() && hiding.hides(found.getFirst())) {
      hidden = new HiddenBlocks(this, slot, hiding).end(through);
      after = Math.max(after, hidden);
      found = consecutive(slot, after, through, enoughBytes, fetch.detail());
    }
    long gone = Math.max(hidden, wholeThrough(slot, chain));
    Block unfiled = chain.newest();
    if (found.isEmpty() && strayAt(slot, fetch.known()) instanceof byte[] stray) {
      unfiled = LogLayout.block(ByteBuffer.wrap(stray));
    }
    long floor = slot.floor;
    if (unfiled.count() > 0 && fetch.known().vouchesFor(unfiled)) {
      boolean isNext =
          found.isEmpty() ? unfiled.last() > after : unfiled.after() == found.getLast().last();
      if (isEmptied(unfiled)) {
        floor = Math.max(floor, follows(slot, unfiled) ? unfiled.last() : 0);
        gone = Math.max(gone, floor);
      } else if (found.isEmpty()
          && hiding != null
          && new HiddenBlocks(this, slot, hiding).includes(unfiled)) {
        gone = Math.max(gone, unfiled.last());
      } else if (isNext && unfiled.after() < through) {
        found.add(unfiled);
      }
    }
    if (!found.isEmpty()) {
      gone = Math.min(gone, found.getFirst().after());
    }
    assert found.isEmpty() || found.getFirst().last() > slot.floor : "it serves below its floor";
    List<Block> blocks =
        found.stream().map(it -> fetch.keysOnly() ? it.withoutPayloads() : it).toList();
    boolean mayPassALoss =
        gone > Math.max(fetch.after(), floor)
            && (found.isEmpty() || found.getFirst().previous() != Block.NOBODY);
    return new Fetched(blocks, Math.min(gone, through), isOfRoster, Math.min(floor, shared))
        .withLostThrough(
            mayPassALoss
                ? Math.min(losses.shownThrough(slot, hiding), Math.min(gone, through))
                : 0);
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
    boolean isDone = pruner.deleteWhile(slot, Discarding.DROPPED, block -> block.last() <= through);
    slot.whole = slot.floor = floor;
    entries.write(slot);
    return isDone;
  }

  /** See {@link Pruner#expire}. */
  boolean expire(LogSlot slot, Chain confirmed, Cutoff cutoff, boolean dropsCopies) {
    return !(slot.entry.head().chain() instanceof Chain own)
        || (amender.catchUp(slot, own.upkeep())
            && pruner.expire(slot, confirmed, cutoff, dropsCopies));
  }

  void deleteNeedlessStrays(LogSlot slot) {
    pruner.deleteStrays(slot, stray -> stray.last() <= slot.whole);
    remains.onRecordsLeft(Discarding.ERASED);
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
            runs.outlinesOf(row).getFirst().after() < through && rows.put(key, row) == null);
    rows.keySet().forEach(slot::onRunChanging);
    rows.forEach((key, row) -> runs.rewrite(slot, key, row, within));
    slot.run = RunRows.plain(slot.takeRun().stream().map(within).toList());
    remains.onRecordsLeft(Discarding.ERASED);
  }

  /**
   * The first filed block with records in the range, and those that follow it without a gap. The
   * damaged blocks of a run on its way become gaps.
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
    Map<byte[], byte[]> damaged = new TreeMap<>(Arrays::compareUnsigned);
    if (!slot.hasRunFrom(after)) {
      slot.scanRuns(
          draft,
          runs,
          after,
          (key, row) -> {
            List<Block> run =
                switch (detail) {
                  case KEYS -> runs.keysOf(row, after, through);
                  case OUTLINES -> runs.outlinesOf(row);
                  case WHOLE -> runs.blocksOf(row);
                };
            return run.isEmpty() ? damaged.put(key, row) == null : reader.take(run);
          });
    }

    if (reader.goesOn) {
      reader.take(RunRows.plainBlocksIn(slot.run.duplicate().flip()));
    }
    if (!damaged.isEmpty()) {
      damaged.forEach((key, row) -> runs.discard(slot, key, row));
      entries.write(slot);
      // An asker would take an empty answer to mean that this seat has none of them.
      return consecutive(slot, after, through, enoughBytes, detail);
    }
    return found;
  }

  private static long wholeThrough(LogSlot slot, Chain chain) {
    return follows(slot, chain.newest())
        ? Math.max(slot.whole, chain.newest().after())
        : slot.whole;
  }

  /** Whether nothing is missing below the block. */
  static boolean follows(LogSlot slot, Block block) {
    return block.after() <= slot.whole || block.previous() == Block.NOBODY;
  }

  /** Whether it neither has nor lacks a block below that one. */
  private static boolean isOldest(LogSlot slot, Block block) {
    return follows(slot, block) && slot.oldestMillis == LogSlot.NEVER;
  }

  /** Whether it has expired in the head of this seat, or of the one that this has it from. */
  private static boolean isEmptied(Block block) {
    return block.count() > 0 && !block.hasRecords();
  }

  static boolean isOf(LogSlot slot, Epoch epoch) {
    return slot.entry.head().chain() instanceof Chain chain && chain.epoch().equals(epoch);
  }
}
