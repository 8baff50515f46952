package dev.troupe.log.store;

import dev.troupe.state.disk.Table;
import dev.troupe.state.disk.Volumes.Range;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives back the room of one stripe's deleted runs. Logs with one age limit leave whole volumes
 * empty. Where limits differ, it first moves the runs that are left, if those are less than half of
 * a volume or it is {@linkplain Volume#dueMillis due}.
 */
final class VolumeCleaner {
  private final Table table;
  private final Draft draft;
  private final Payloads payloads;
  private final RunRows runs;

  /** The one that is being emptied, and where its next label lies. */
  private @Nullable Volume emptied;

  private int next;

  /** It takes the place of labels that are damaged. */
  private @Nullable RunSearch search;

  private final Queue<RunSearch.Found> found = new ArrayDeque<>();

  VolumeCleaner(Table table, Draft draft, Payloads payloads, RunRows runs) {
    this.table = table;
    this.draft = draft;
    this.payloads = payloads;
    this.runs = runs;
  }

  boolean hasWork(long nowMillis, boolean isRoomShort) {
    return emptied != null || mostWorthEmptying(nowMillis, isRoomShort) != null;
  }

  /**
   * The draft must have no changes, and no extent may wait to be wiped. Returns whether there may
   * be more to do.
   */
  boolean cleanSome(long nowMillis, boolean isRoomShort) {
    List<Volume> empty = payloads.volumes().stream().filter(it -> it.liveBytes == 0).toList();
    if (!empty.isEmpty()) {
      table.sync();
      for (Volume volume : empty) {
        payloads.close(volume);
        payloads.files().delete(volume.number);
        payloads.forget(volume);
        emptied = volume.equals(emptied) ? null : emptied;
      }
      return true;
    }
    if (emptied == null) {
      emptied = mostWorthEmptying(nowMillis, isRoomShort);
      next = 0;
      search = null;
      found.clear();
    }
    if (emptied != null) {
      payloads.close(emptied);
      moveSome(emptied);
    }
    return emptied != null;
  }

  private @Nullable Volume mostWorthEmptying(long nowMillis, boolean isRoomShort) {
    int mostMovedForAByte = isRoomShort ? 8 : 1;
    int leastGain = payloads.files().volumeBytes() / 32;
    return payloads.volumes().stream()
        .filter(
            it ->
                it.liveBytes == 0
                    || it.dueMillis <= nowMillis
                    || it.size - it.liveBytes
                        > Math.max(it.liveBytes / mostMovedForAByte, leastGain))
        .min((one, other) -> Integer.compare(one.liveBytes, other.liveBytes))
        .orElse(null);
  }

  private void moveSome(Volume volume) {
    long enough = draft.bytesTouched() + Blocks.EFFORT_BYTES;
    while (volume.liveBytes > 0 && draft.bytesTouched() < enough) {
      if (!found.isEmpty()) {
        RunSearch.Found run = found.remove();
        runs.moveIfAt(run.key(), volume.number, run.extent().offset());
      } else if (search == null) {
        if (!moveByLabel(volume)) {
          search = new RunSearch(draft, it -> it.volume() == volume.number);
        }
      } else if (search.hasMore()) {
        found.addAll(search.nextPage());
      } else {
        throw Payloads.damaged(volume.number, "its row counts runs that have no row");
      }
      draft.onTouched(1 << 10);
    }
  }

  /** Returns false if the labels have led astray. */
  private boolean moveByLabel(Volume volume) {
    if (volume.size - next < Payloads.LABEL_BYTES) {
      return false;
    }
    ByteBuffer label = ByteBuffer.wrap(take(volume, Payloads.LABEL_BYTES));
    int length = label.getInt();
    int keyLength = label.getInt();
    if (length < 0 || keyLength <= 0 || (long) length + keyLength > volume.size - next) {
      return false;
    }
    byte[] key = take(volume, keyLength);
    if (key[0] == LogLayout.RUNS) {
      runs.moveIfAt(key, volume.number, next);
    }
    next += length;
    return true;
  }

  private byte[] take(Volume volume, int length) {
    var range = new Range(next, length);
    next += length;
    draft.onTouched(length);
    return payloads.files().read(volume.number, range);
  }
}
