package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Seals the shards of one stripe as they come due, a shard at a time. It takes the names in order,
 * since their rows then lie side by side.
 */
final class Sealer {
  private static final int NAMES_AT_ONCE = 64;

  /** Commits may wait behind what one step writes, which is about a third of this. */
  static final int BYTES_AT_ONCE = 96 << 10;

  private static final int LEAST_TO_READ_AHEAD = 8;

  private final Entries entries;
  private final HeadMemory memory;
  private final Draft draft;

  /** The shards whose pass has begun and not ended. */
  private final Set<Integer> passing = ConcurrentHashMap.newKeySet();

  private List<Pass> finished = new ArrayList<>();
  private @Nullable Pass current;
  private boolean mayHaveMore;

  @SuppressWarnings("UnusedVariable") // It keeps the loads of a prefetch from being optimized away.
  private int touched;

  Sealer(Entries entries, HeadMemory memory, Draft draft) {
    this.entries = entries;
    this.memory = memory;
    this.draft = draft;
  }

  /** Returns whether there may be more to do. */
  boolean sealSome() {
    long enough = entries.bytesTouched() + BYTES_AT_ONCE;
    for (int steps = 0; steps < NAMES_AT_ONCE && entries.bytesTouched() < enough; steps++) {
      Pass pass = current = current != null ? current : beginNext();
      mayHaveMore = pass != null;
      if (pass == null) {
        return false;
      }
      List<Bytes> next =
          pass.names.subList(pass.done, Math.min(pass.names.size(), pass.done + pass.atOnce));
      readAhead(pass.shard, next);
      touched += memory.of(pass.shard).prefetch(next);
      int count = 0;
      while (count < next.size() && entries.bytesTouched() < enough) {
        entries.seal(pass.shard, next.get(count++));
      }
      steps += count;
      pass.done += count;
      pass.atOnce = Math.clamp(count < next.size() ? count + 1 : 2L * count, 1, NAMES_AT_ONCE);
      if (pass.done == pass.names.size()) {
        draft.put(LogLayout.sealedKey(pass.shard), LogLayout.rowOf(pass.below));
        finished.add(pass);
        current = null;
      }
    }
    return true;
  }

  private void readAhead(int shard, List<Bytes> names) {
    List<byte[]> keys =
        names.stream()
            .filter(name -> !memory.of(shard).hasCopyOf(name))
            .map(name -> LogLayout.headKey(shard, name))
            .toList();
    if (keys.size() >= LEAST_TO_READ_AHEAD) {
      draft.readAhead(keys);
    }
  }

  private @Nullable Pass beginNext() {
    return entries
        .shardsInUse()
        .boxed()
        .filter(shard -> !passing.contains(shard) && isDue(memory.of(shard)))
        .min(Comparator.comparingLong(shard -> memory.of(shard).oldestNumber()))
        .map(Pass::new)
        .orElse(null);
  }

  private boolean isDue(ShardHeads shard) {
    return shard.oldestNumber() < entries.synced() && memory.isDue(shard);
  }

  /**
   * Whether passes wait for a write. While sealing is behind, they wait for the next ones too,
   * since a sync for each would bound it at a shard's bytes for each sync.
   */
  boolean awaitsWrite() {
    return !finished.isEmpty() && !(mayHaveMore && memory.pressure() > 0);
  }

  List<Pass> takeFinished() {
    List<Pass> taken = finished;
    finished = new ArrayList<>();
    return taken;
  }

  /** The sealing of all that one shard had synced at some moment. */
  final class Pass {
    private final int shard;
    private final long below = entries.synced();
    private final long began = memory.takenBytes();
    private final List<Bytes> names;
    private int done;

    /** About as many as one step has lately sealed. */
    private int atOnce = NAMES_AT_ONCE / 2;

    private Pass(int shard) {
      this.shard = shard;
      passing.add(shard);
      names = memory.of(shard).namesAhead().stream().sorted().toList();
    }

    /** Its rows are synced, so memory and the journal may let its changes go. Thread-safe. */
    void end() {
      memory.of(shard).dropBelow(below, began);
      passing.remove(shard);
    }
  }
}
