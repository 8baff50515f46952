package dev.troupe.log.runtime;

import dev.troupe.log.holder.LogHolder;
import dev.troupe.log.wire.Head;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * When a quiet log <em>settles</em> its last block, with an empty commit. A seat keeps the newest
 * block in the head's row until the next vouches for it, and its table writes a row three or four
 * times. A block that is vouched for in time goes straight from the journal to a volume.
 *
 * <p>Nothing rests on it but the number of writes. It runs on the holder's thread.
 */
final class Settling {
  /** A seat keeps less than this in the head's row in any case. */
  private static final int LEAST_BYTES = 1 << 10;

  /** A log is quiet after one or two of these. A busy seat seals each log every few seconds. */
  private static final Duration BEAT = Duration.ofMillis(20);

  private final LogHolder holder;
  private List<Runnable> older = new ArrayList<>();
  private List<Runnable> newer = new ArrayList<>();

  Settling(LogHolder holder) {
    this.holder = holder;
  }

  /** Whether a block of that weight outweighs a further commit, which has all of the head again. */
  static boolean paysFor(long blockBytes, Head acknowledged) {
    return blockBytes >= LEAST_BYTES + acknowledged.weight();
  }

  /** The steps of one beat run together, so that their commits share messages and syncs. */
  void runOnceQuiet(Runnable step) {
    if (older.isEmpty() && newer.isEmpty()) {
      holder.schedule(BEAT, this::onBeat);
    }
    newer.add(step);
  }

  private void onBeat() {
    List<Runnable> due = older;
    older = newer;
    newer = new ArrayList<>();
    if (!older.isEmpty()) {
      holder.schedule(BEAT, this::onBeat);
    }
    due.forEach(Runnable::run);
  }
}
