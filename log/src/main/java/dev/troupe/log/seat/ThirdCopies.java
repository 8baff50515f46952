package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.time.LogTiming;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Has a seat merge again when it may lack a commit that is on only two disks. It votes meanwhile.
 *
 * <p><b>Invariant:</b> the holder tells it of each such commit, unless their stream ends or the
 * holder is gone. So it also merges when a stream begins, and when a member has gone.
 */
public final class ThirdCopies {
  /**
   * A seat that goes on missing commits is overloaded, so it waits for a lull before it adds work.
   */
  private static final Duration LULL = LogTiming.TELL_OF_MISSED.multipliedBy(2);

  private static final int MOST_WAITS = 60;

  private final Host<?> host;
  private final Merges merges;
  private final Runnable onProgress;
  private boolean isDue;
  private boolean hasMissedMore;

  /** {@code onProgress} runs when a seat has turned out to be behind. */
  public ThirdCopies(Host<?> host, Merges merges, Runnable onProgress) {
    this.host = host;
    this.merges = merges;
    this.onProgress = onProgress;
  }

  public void doubtAll() {
    doubt(IntStream.range(0, merges.seats.shards()).boxed().toList());
  }

  public void doubt(List<Integer> shards) {
    List<Integer> doubted = shards.stream().filter(this::mayBeLeftOut).toList();
    if (!doubted.isEmpty()) {
      doubted.forEach(merges.seats::doubt);
      hasMissedMore = isDue;
      if (!isDue) {
        isDue = true;
        host.schedule(LULL, () -> mergeInALull(1));
      }
      onProgress.run();
    }
  }

  private boolean mayBeLeftOut(int shard) {
    if (shard >= merges.seats.shards() || !merges.seats.sitsIn(shard)) {
      return false;
    }
    Roster roster = merges.seats.roster(shard);
    return roster.quorum() < roster.homes().size();
  }

  private void mergeInALull(int waits) {
    boolean waitsOn = hasMissedMore && waits < MOST_WAITS;
    hasMissedMore = false;
    isDue = waitsOn || !merges.mergeDoubted();
    if (isDue) {
      host.schedule(LULL, () -> mergeInALull(waitsOn ? waits + 1 : 1));
    }
  }
}
