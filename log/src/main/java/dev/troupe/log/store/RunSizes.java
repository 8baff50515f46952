package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.process.Bytes;
import java.util.LinkedHashMap;
import java.util.OptionalLong;

/**
 * What the filed blocks of one stripe's logs weigh now. {@link Block#bytesBefore} cannot tell that
 * of a log with amendments, since it goes on counting what they have replaced. Nothing of this is
 * stored, so it holds for a folder of any age.
 *
 * <p><b>Invariant:</b> a tally is the sum of a log's runs up to its offset. Each run that is added
 * or deleted there changes it, so a long log is read through only once.
 */
final class RunSizes {
  private static final int MOST_TALLIES = 1024;

  /** A smaller log is quickly read again, and must not push out the tally of a large one. */
  private static final int WORTH_KEEPING = 1 << 20;

  /**
   * The oldest blocks of a log that are each followed by a limit's worth of bytes.
   *
   * @param through the offset of their last record, or the log's floor
   * @param bytesLeft what follows the next block
   * @param isAll if not, there may be more, and {@code bytesLeft} means nothing
   */
  record Excess(long through, long bytesLeft, boolean isAll) {}

  private static final class Tally {
    long through;
    long bytes;
  }

  private final Draft draft;
  private final RunRows runs;

  /** By what the keys of a log's runs share, the last used last. */
  private final LinkedHashMap<Bytes, Tally> tallies = new LinkedHashMap<>();

  RunSizes(Draft draft, RunRows runs) {
    this.draft = draft;
    this.runs = runs;
  }

  /** The run of this key was added, or with less than 0, deleted. */
  void onChanged(byte[] key, long bytes) {
    if (!tallies.isEmpty()
        && tallies.get(logOf(key)) instanceof Tally tally
        && LogLayout.lastOfRun(key) <= tally.through) {
      tally.bytes += bytes;
    }
  }

  /** Of the blocks above its floor. Empty if a bounded effort was too little: then ask again. */
  OptionalLong weigh(LogSlot slot) {
    Bytes log = logOf(LogLayout.runKey(slot.shard, slot.name, 0));
    Tally tally = tallies.remove(log) instanceof Tally known ? known : new Tally();
    long enough = draft.bytesTouched() + Blocks.EFFORT_BYTES;
    slot.scanRuns(
        draft,
        runs,
        Math.max(slot.floor, tally.through),
        (key, row) -> {
          tally.through = LogLayout.lastOfRun(key);
          tally.bytes += RunRows.plainBytesOf(row);
          return draft.bytesTouched() < enough;
        });
    boolean isDone = draft.bytesTouched() < enough;
    if (!isDone || tally.bytes >= WORTH_KEEPING) {
      tallies.putLast(log, tally);
      if (tallies.size() > MOST_TALLIES) {
        tallies.pollFirstEntry();
      }
    }
    return isDone
        ? OptionalLong.of(tally.bytes + slot.run.position() - expiredInFirstRun(slot))
        : OptionalLong.empty();
  }

  /** For a log that was just found to {@linkplain #weigh weigh} so much. */
  Excess excessOf(LogSlot slot, long bytes, long limit) {
    var walk =
        new Object() {
          long through = slot.floor;
          long left = bytes;
          boolean isOver;

          void pass(Block block) {
            if (!isOver && block.last() > slot.floor) {
              left -= block.weight();
              isOver = left < limit;
              through = isOver ? through : block.last();
            }
          }
        };
    long enough = draft.bytesTouched() + Blocks.EFFORT_BYTES;
    slot.scanRuns(
        draft,
        runs,
        slot.floor,
        (_, row) -> {
          runs.outlinesOf(row).forEach(walk::pass);
          return !walk.isOver && draft.bytesTouched() < enough;
        });
    boolean isAll = walk.isOver || draft.bytesTouched() < enough;
    if (isAll) {
      RunRows.plainBlocksIn(slot.run.duplicate().flip()).forEach(walk::pass);
    }
    return new Excess(walk.through, walk.left, isAll);
  }

  private long expiredInFirstRun(LogSlot slot) {
    var bytes = new long[1];
    slot.scanRuns(
        draft,
        runs,
        slot.floor,
        (_, row) -> {
          runs.outlinesOf(row).forEach(it -> bytes[0] += it.last() <= slot.floor ? it.weight() : 0);
          return false;
        });
    return bytes[0];
  }

  private static Bytes logOf(byte[] runKey) {
    return Bytes.copyOf(runKey, 0, runKey.length - Long.BYTES);
  }
}
