package dev.troupe.log.store;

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
import java.util.TreeMap;
import java.util.function.Predicate;

/** Deletes those of one stripe's {@link Blocks} that have expired, or are no longer wanted here. */
final class Pruner {
  /** The milliseconds until it looks again at a block that a reader has yet to get. */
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

  Pruner(Entries entries, Draft draft, RunRows runs, Remains remains) {
    this.entries = entries;
    this.draft = draft;
    this.runs = runs;
    this.remains = remains;
  }

  void expire(LogSlot slot, Chain chain, Cutoff cutoff) {
    slot.notDueBefore = 0;
    if (cutoff.covers(slot.name, chain, slot.oldestMillis, slot.oldestBytes)) {
      long floor = slot.floor;
      deleteWhile(slot, Discarding.EXPIRED, block -> mayGo(slot, chain, block, cutoff));
      long keptUntil = slot.oldestMillis + cutoff.keptOf(slot.name, chain).millis();
      if (slot.floor > floor
          && slot.oldestMillis != LogSlot.NEVER
          && keptUntil > cutoff.millis() + LONGEST_WAIT_FOR_A_RUN) {
        trimFirstRun(slot);
      }
      stepsBack.computeIfPresent(slot.name, (_, step) -> step.after() > slot.floor ? step : null);
      slot.whole = Math.max(slot.whole, slot.floor);
      entries.write(slot);
    }
    Block newest = chain.newest();
    if (slot.oldestMillis == LogSlot.NEVER
        && newest.hasRecords()
        && cutoff.covers(slot.name, chain, newest)) {
      if (mayGo(slot, chain, newest, cutoff)) {
        slot.setNewest(chain, newest.withRecords(Bytes.EMPTY));
        remains.onRecordsLeft(Discarding.EXPIRED);
      }
      entries.write(slot);
    }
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
  boolean deleteWhile(LogSlot slot, Discarding why, Predicate<Block> isUnwanted) {
    slot.oldestMillis = slot.oldestBytes = LogSlot.NEVER;
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    long enough = draft.bytesTouched() + Blocks.EFFORT_BYTES;
    slot.scanRuns(
        draft,
        runs,
        slot.floor,
        (key, row) -> {
          boolean isTired = draft.bytesTouched() >= enough && !rows.isEmpty();
          return raiseFloor(slot, runs.outlinesOf(row), isTired ? _ -> false : isUnwanted)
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
              runs.discard(slot, key, row);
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
    slot.hasFirst = false;
    slot.floor = Math.min(slot.floor, offset);
    slot.whole = Math.min(slot.whole, offset);
    slot.top = Math.min(slot.top, offset);
  }
}
