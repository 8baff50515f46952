package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Entry;
import dev.troupe.log.wire.Head;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One name on one disk: its entry, which of its blocks are here, and those not yet in a row. */
final class Slot {
  static final long NEVER = Long.MAX_VALUE;

  private static final int HEADER_BYTES = 1 + 6 * Long.BYTES;
  private static final byte[] NOTHING = {};

  /** Blocks are deleted once they are over their limit by this part of it, so many at a time. */
  private static final int SLACK = 16;

  final int shard;
  final Bytes name;
  Entry entry;

  /** Its rows have all changes below this number of the journal. */
  long writtenBelow;

  /** The number of its oldest change that is only in the journal. */
  long unwrittenSince = NEVER;

  /** The records up to this offset have expired. */
  long floor;

  /** Up to this offset it has filed every block that is still to be had. */
  long whole;

  /** The highest offset that it has ever filed. */
  long top;

  /** The least time, and the least {@link Block#bytesThrough}, of the blocks that expire next. */
  long oldestMillis = NEVER;

  long oldestBytes = NEVER;

  /** Consecutive blocks, which end at {@link #runLast}. */
  @Nullable ByteBuffer run;

  long runLast;

  /** As it is in the index. */
  private long expiry = NEVER;

  Slot(Draft draft, int shard, Bytes name) {
    this.shard = shard;
    this.name = name;
    if (draft.get(Rows.headKey(shard, name)) instanceof byte[] row) {
      ByteBuffer in = Rows.open(row);
      writtenBelow = in.getLong();
      floor = in.getLong();
      whole = in.getLong();
      top = in.getLong();
      oldestMillis = in.getLong();
      oldestBytes = in.getLong();
      entry = Rows.entry(name, in);
      expiry = expiry();
    } else {
      entry = new Entry(name, Ballot.NONE, Head.NONE);
    }
  }

  static Entry entryIn(Bytes name, byte[] row) {
    return Rows.entry(name, Rows.open(row).position(HEADER_BYTES));
  }

  /** The block must follow the run, if there is one. */
  void addToRun(Block block) {
    run = Rows.put(Buffers.withRoom(run, block.weight()), block);
    runLast = block.last();
    onKept(block);
  }

  void onKept(Block block) {
    oldestMillis = Math.min(oldestMillis, block.timeMillis());
    oldestBytes = Math.min(oldestBytes, block.bytesThrough());
  }

  /** Only together with {@link #write}, or a replay would file the blocks twice. */
  void writeRun(Draft draft) {
    if (run != null) {
      draft.put(Rows.runKey(shard, name, runLast), Rows.written(run));
      draft.countRun(run.position());
      run = null;
    }
  }

  /** Brings all its rows up to date, those of the indexes too. */
  void write(Draft draft, long nextChange) {
    writeRun(draft);
    writtenBelow = nextChange;
    unwrittenSince = NEVER;
    if (entry.promise().equals(Ballot.NONE)) {
      draft.delete(Rows.headKey(shard, name));
    } else {
      var row = ByteBuffer.allocate(HEADER_BYTES + Rows.sizeOf(entry)).put(Rows.FORMAT);
      row.putLong(writtenBelow).putLong(floor).putLong(whole).putLong(top);
      Rows.put(row.putLong(oldestMillis).putLong(oldestBytes), entry);
      draft.put(Rows.headKey(shard, name), row.array());
    }
    long due = expiry();
    if (due != expiry && expiry != NEVER) {
      draft.delete(Rows.expiryKey(expiry, shard, name));
    }
    if (due != expiry && due != NEVER) {
      draft.put(Rows.expiryKey(due, shard, name), NOTHING);
    }
    expiry = due;
  }

  private long expiry() {
    if (!(entry.head().chain() instanceof Chain chain)) {
      return NEVER;
    }
    Block newest = chain.newest();
    if (oldestBytes <= newest.bytesBefore() - withSlack(chain.keptBytes())) {
      return 0;
    }
    long oldest = oldestMillis == NEVER && newest.hasRecords() ? newest.timeMillis() : oldestMillis;
    return oldest == NEVER ? NEVER : Math.max(0, oldest + withSlack(chain.keptMillis()));
  }

  private static long withSlack(long limit) {
    return limit + limit / SLACK;
  }
}
