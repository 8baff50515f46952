package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;

import dev.troupe.log.store.RunSizes.Excess;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.Mark;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Deletes those of one stripe's {@link Blocks} that have expired, or are no longer wanted here. */
final class Pruner {
  /** The milliseconds until it looks again at a block that may not go yet. */
  private static final long SOONEST_LOOK = 10_000;

  private static final long LATEST_LOOK = 3_600_000;

  /** What has expired waits for the rest of its run only if that will within so long. */
  private static final long LONGEST_WAIT_FOR_A_RUN = 3_600_000;

  /** A log's blocks up to an offset were written by this time, whatever their stamps say. */
  private record StepBack(Epoch epoch, long after, long millis) {}

  /** Remembered, since a busy log's newest block is always young. */
  private final Map<Bytes, StepBack> stepsBack = new HashMap<>();

  private final Entries entries;
  private final Draft draft;
  private final RunRows runs;
  private final Remains remains;
  private final CarriedRecords carried;

  Pruner(Entries entries, Draft draft, RunRows runs, Remains remains, CarriedRecords carried) {
    this.carried = carried;
    this.entries = entries;
    this.draft = draft;
    this.runs = runs;
    this.remains = remains;
  }

  /**
   * Deletes some of what has expired, and returns whether that was all.
   *
   * @param confirmed of the highest head among a majority, as it was after the cutoff's time
   * @param dropsCopies see {@link ExpiryIndex#expireSome}
   */
  boolean expire(LogSlot slot, Chain confirmed, Cutoff cutoff, boolean dropsCopies) {
    Chain own = requireNonNull(slot.entry.head().chain());
    long floor = slot.floor;
    boolean isDone = true;
    boolean hasChanged = false;
    slot.notDueBefore = 0;
    long amended = Math.max(own.upkeep().amended(), confirmed.upkeep().amended());
    boolean mustWeigh =
        amended > floor && cutoff.isBeyondTheSize(slot.name, confirmed, slot.oldestBytes);
    Excess excess = mustWeigh ? excessOf(slot, own, confirmed, cutoff) : null;
    Predicate<Block> mayGo =
        block -> {
          boolean isSizeSure =
              block.after() >= amended || (excess != null && block.last() <= excess.through());
          return (isSizeSure
                  ? cutoff.covers(slot.name, confirmed, block)
                  : cutoff.coversAtAnySize(
                      slot.name, confirmed, block.timeMillis(), block.bytesThrough()))
              && isNeedless(slot, confirmed, block, cutoff);
        };
    if (cutoff.covers(slot.name, confirmed, slot.oldestMillis, slot.oldestBytes)) {
      isDone = deleteWhile(slot, Discarding.EXPIRED, mayGo);
      long keptUntil = slot.oldestMillis + cutoff.keptOf(slot.name, confirmed).millis();
      if (slot.floor > floor
          && slot.oldestMillis != LogSlot.NEVER
          && keptUntil > cutoff.millis() + LONGEST_WAIT_FOR_A_RUN) {
        trimFirstRun(slot);
      }
      stepsBack.computeIfPresent(slot.name, (_, step) -> step.after() > slot.floor ? step : null);
      hasChanged = true;
    }
    if (excess != null && slot.notDueBefore == 0) { // Or else something holds the next block.
      isDone &= excess.isAll();
      if (isDone && slot.oldestBytes != LogSlot.NEVER) {
        long asIfAppended = confirmed.newest().bytesBefore() - excess.bytesLeft();
        slot.oldestBytes = Math.max(slot.oldestBytes, asIfAppended);
      }
    }
    Block newest = own.newest();
    if (slot.oldestMillis == LogSlot.NEVER && newest.hasRecords() && mayGo.test(newest)) {
      slot.setNewest(own, newest.withRecords(Bytes.EMPTY));
      slot.raiseFloor(newest.after()); // The block itself may have come to nothing.
      remains.onRecordsLeft(Discarding.EXPIRED);
      hasChanged = true;
    }
    boolean isBehind = !hasChanged || (mustWeigh && excess == null); // A raise, or amendments.
    if (isBehind && slot.notDueBefore == 0) {
      lookAgainLater(slot, Math.min(slot.oldestMillis, newest.timeMillis()), cutoff);
    }
    isDone &= amended == 0 || dropCarriedCopies(slot, confirmed, cutoff, dropsCopies);
    assert floor <= slot.floor : "the floor has fallen";
    assert slot.floor <= Math.max(slot.top, newest.after()) : "the floor is above the log's end";
    entries.write(slot);
    return isDone;
  }

  /**
   * Null unless this disk shows all amendments that either head knows of. A gap only makes a log
   * weigh less here, and so does leaving out what was appended after the confirmed head.
   */
  private @Nullable Excess excessOf(LogSlot slot, Chain own, Chain confirmed, Cutoff cutoff) {
    if (slot.amended < Math.max(own.upkeep().amended(), confirmed.upkeep().amended())
        || slot.top > own.newest().after()
        || !own.epoch().equals(confirmed.epoch())) {
      return null;
    }
    OptionalLong bytes = runs.sizes.weigh(slot);
    if (bytes.isEmpty()) {
      return new Excess(slot.floor, 0, false);
    }
    long later = Math.max(0, own.newest().bytesBefore() - confirmed.newest().bytesBefore());
    return runs.sizes.excessOf(
        slot, bytes.getAsLong() - later, cutoff.keptOf(slot.name, confirmed).bytes());
  }

  /** An exporter must get an amendment whole. Returns whether that is all that can go now. */
  private boolean dropCarriedCopies(LogSlot slot, Chain confirmed, Cutoff cutoff, boolean may) {
    long gone = Math.max(slot.floor, confirmed.upkeep().cut());
    boolean awaitsMark = cutoff.keptOf(slot.name, confirmed).keepsUnmarked();
    long through = !may ? slot.floor : awaitsMark ? confirmed.bookmark() : Long.MAX_VALUE;
    boolean hasDropped = carried.dropSome(slot, gone, through);
    if (!carried.hasAnyThrough(slot, gone)) {
      return true;
    }
    slot.makeDue();
    lookAgainLater(slot, cutoff.millis(), cutoff);
    return !hasDropped;
  }

  private static void lookAgainLater(LogSlot slot, long writtenMillis, Cutoff cutoff) {
    long now = Math.max(0, cutoff.millis());
    slot.notDueBefore = now + Math.clamp((now - writtenMillis) / 16, SOONEST_LOOK, LATEST_LOOK);
  }

  private void trimFirstRun(LogSlot slot) {
    Map<byte[], byte[]> first = new TreeMap<>(Arrays::compareUnsigned);
    slot.scanRuns(draft, runs, slot.floor, (key, row) -> first.put(key, row) != null);
    first.forEach(
        (key, row) -> {
          if (runs.outlinesOf(row).getFirst().last() <= slot.floor) {
            slot.onRunChanging(key);
            runs.trim(slot, key, row);
          }
        });
  }

  /**
   * For a block beyond the limits. If its keys or its reader keep it, the slot is looked at again
   * later.
   */
  private boolean isNeedless(LogSlot slot, Chain chain, Block block, Cutoff cutoff) {
    KeptLimits kept = cutoff.keptOf(slot.name, chain);
    if (kept.keepsUnmarked(chain, block.last())) {
      lookAgainLater(slot, block.timeMillis(), cutoff);
      return false;
    }
    long keyMillis = kept.keyMillis();
    // The floor rises over all earlier blocks too, and those that are not here may have keys.
    if (keyMillis > 0
        && block.timeMillis() + keyMillis > cutoff.millis()
        && (!Blocks.follows(slot, block) || block.hasKeys())) {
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
  boolean deleteWhile(LogSlot slot, Discarding why, Predicate<Block> isUnwanted) {
    slot.oldestMillis = slot.oldestBytes = LogSlot.NEVER;
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    long enough = draft.bytesTouched() + Blocks.EFFORT_BYTES;
    var floor = new RisingFloor(slot);
    slot.scanRuns(
        draft,
        runs,
        slot.floor,
        (key, row) -> {
          boolean isTired = draft.bytesTouched() >= enough && !rows.isEmpty();
          return floor.passes(runs.outlinesOf(row), isTired ? _ -> false : isUnwanted)
              && rows.put(key, row) == null;
        });
    boolean isDone = draft.bytesTouched() < enough || rows.isEmpty();
    rows.keySet().forEach(slot::onRunChanging);
    rows.forEach((key, row) -> runs.delete(key, row, why));
    if (slot.oldestMillis == LogSlot.NEVER) {
      List<Block> waiting = slot.takeRun();
      var _ = floor.passes(waiting, isUnwanted);
      waiting.stream().filter(it -> it.last() > slot.floor).forEach(slot::addToRun);
    }
    Predicate<Block> goes =
        why == Discarding.EXPIRED ? stray -> floor.reaches(stray, isUnwanted) : isUnwanted;
    deleteStrays(slot, stray -> stray.last() <= slot.whole || goes.test(stray));
    remains.onRecordsLeft(why);
    return isDone;
  }

  /** Raises a floor, and never over a block that stays. */
  private static final class RisingFloor {
    private final LogSlot slot;
    private long keptAbove = Long.MAX_VALUE;

    RisingFloor(LogSlot slot) {
      this.slot = slot;
    }

    /** Returns whether it has got above all of the run. */
    boolean passes(List<Block> run, Predicate<Block> isUnwanted) {
      for (Block block : run) {
        if (block.last() > slot.floor && !isUnwanted.test(block)) {
          slot.onKept(block);
          keptAbove = block.after();
          return false;
        }
        slot.raiseFloor(block.last());
      }
      return true;
    }

    /** A stray may have come to nothing, so only what lies below it has surely expired. */
    boolean reaches(Block stray, Predicate<Block> isUnwanted) {
      if (stray.after() > keptAbove || !isUnwanted.test(stray)) {
        keptAbove = Math.min(keptAbove, stray.after());
        return false;
      }
      slot.raiseFloor(stray.after());
      return true;
    }
  }

  void deleteStrays(LogSlot slot, Predicate<Block> isUnwanted) {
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
  void forgetAbove(LogSlot slot, long offset) {
    slot.writeRun(runs);
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    slot.scanRuns(draft, runs, offset, (key, row) -> rows.put(key, row) == null);
    rows.keySet().forEach(slot::onRunChanging);
    rows.forEach(
        (key, row) -> {
          if (offset > slot.floor && runs.outlinesOf(row).getFirst().last() <= offset) {
            List<Block> blocks = runs.blocksOf(row);
            if (blocks.isEmpty()) {
              runs.discard(slot, key, row, offset, UnaryOperator.identity());
              return;
            }
            blocks.stream()
                .filter(block -> block.last() > slot.floor && block.last() <= offset)
                .forEach(slot::addToRun);
          }
          runs.delete(key, row, Discarding.DROPPED);
        });
    remains.onRecordsLeft(Discarding.DROPPED);
    deleteStrays(slot, stray -> stray.last() > offset);
    Amender.doubtAbove(slot, offset);
    slot.makeDue(); // Its bytes may have been raised by those of the other history.
    slot.floor = Math.min(slot.floor, offset);
    slot.whole = Math.min(slot.whole, offset);
    slot.top = Math.min(slot.top, offset);
  }
}
