package dev.troupe.log.store;

import dev.troupe.state.disk.Table;
import dev.troupe.state.disk.Volumes.Range;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that the records which one stripe has deleted or replaced leave the files. Their
 * extents are wiped, unless they have expired and so go with their volumes. The table is purged of
 * the heads and strays that had them.
 *
 * <p><b>Invariant:</b> what is to be done is in a row, which is written together with the deletion
 * and goes only once it is done.
 */
final class Remains {
  private static final int WIPES_AT_ONCE = 256;

  private final Table table;
  private final Draft draft;
  private final Payloads payloads;
  private final int stripe;

  /** The last time of day that the cluster has confirmed. */
  private long nowMillis;

  private boolean mayHaveWipes = true;

  /** What no purge that has begun covers, and what the one under way does. */
  private Purge wanted = Purge.NONE;

  private Purge begun = Purge.NONE;
  private @Nullable Future<?> purging;

  private record Purge(long dueMillis, boolean coversRuns) {
    static final Purge NONE = new Purge(LogSlot.NEVER, false);

    Purge and(Purge other) {
      return new Purge(Math.min(dueMillis, other.dueMillis), coversRuns || other.coversRuns);
    }
  }

  Remains(Table table, Draft draft, Payloads payloads, int stripe) {
    this.table = table;
    this.draft = draft;
    this.payloads = payloads;
    this.stripe = stripe;
    if (table.get(LogLayout.purgeKey(stripe)) instanceof byte[] row) {
      var in = ByteBuffer.wrap(row);
      wanted = new Purge(in.getLong(), in.get() != 0);
    }
  }

  void onExtentLeft(byte[] key, Extent extent, Discarding why) {
    boolean hasExpired = why == Discarding.EXPIRED;
    payloads.release(key, extent, hasExpired ? why.dueMillis(nowMillis) : LogSlot.NEVER);
    if (!hasExpired) {
      draft.put(
          LogLayout.wipeKey(stripe, extent.volume(), extent.offset()),
          LogLayout.rowOf(extent.length()));
      mayHaveWipes = true;
    }
  }

  void onPlainRunLeft(Discarding why) {
    want(new Purge(why.dueMillis(nowMillis), true));
  }

  /** Records have gone that a head or a stray may have had. */
  void onRecordsLeft(Discarding why) {
    want(new Purge(why.dueMillis(nowMillis), false));
  }

  private void want(Purge more) {
    Purge next = wanted.and(more);
    if (!next.equals(wanted)) {
      wanted = next;
      putPurgeRow();
    }
  }

  private void putPurgeRow() {
    Purge all = wanted.and(begun);
    if (all.equals(Purge.NONE)) {
      draft.delete(LogLayout.purgeKey(stripe));
    } else {
      var row = ByteBuffer.allocate(Long.BYTES + 1).putLong(all.dueMillis);
      draft.put(LogLayout.purgeKey(stripe), row.put((byte) (all.coversRuns ? 1 : 0)).array());
    }
  }

  long nowMillis() {
    return nowMillis;
  }

  void onTime(long millis) {
    nowMillis = millis > 0 ? millis : nowMillis;
  }

  boolean hasWork() {
    return mayHaveWipes || (purging != null ? purging.isDone() : wanted.dueMillis <= nowMillis);
  }

  /** The draft must have no changes. */
  void purgeIfDue() {
    if (purging != null && purging.isDone()) {
      wanted = purging.state() == Future.State.SUCCESS ? wanted : wanted.and(begun);
      begun = Purge.NONE;
      purging = null;
      putPurgeRow();
    }
    if (purging == null && wanted.dueMillis <= nowMillis) {
      begun = wanted;
      wanted = Purge.NONE;
      purging = table.purge(begun.coversRuns);
    }
  }

  boolean isPurging() {
    return purging != null;
  }

  /** Wipes some extents of one volume, and returns whether there were any. */
  boolean wipeSome() {
    if (!mayHaveWipes) {
      return false;
    }
    List<byte[]> keys = new ArrayList<>();
    List<Range> ranges = new ArrayList<>();
    table.scan(
        LogLayout.wipeKey(stripe, 0, 0),
        LogLayout.wipeKey(stripe + 1, 0, 0),
        (key, row) -> {
          if (!keys.isEmpty() && volumeIn(key) != volumeIn(keys.getFirst())) {
            return false;
          }
          int offset = ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
          ranges.add(new Range(offset, (int) ByteBuffer.wrap(row).getLong()));
          return keys.add(key) && keys.size() < WIPES_AT_ONCE;
        });
    mayHaveWipes = !keys.isEmpty();
    if (mayHaveWipes) {
      table.sync();
      payloads.files().wipe(volumeIn(keys.getFirst()), ranges);
      keys.forEach(draft::delete);
    }
    return mayHaveWipes;
  }

  private static int volumeIn(byte[] wipeKey) {
    return ByteBuffer.wrap(wipeKey).getInt(wipeKey.length - 2 * Integer.BYTES);
  }
}
