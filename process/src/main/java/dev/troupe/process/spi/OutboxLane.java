package dev.troupe.process.spi;

import java.util.ArrayDeque;
import java.util.SequencedCollection;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The entries of a {@link SenderOutbox} that may be for one process, oldest first. */
final class OutboxLane {

  private static final int ENTRIES_PER_OVERDRAFT = 64;

  final Object key;
  final SequencedCollection<OutboxEntry> entries;

  /** Whether its first entry has asked a congested stream for a turn. */
  boolean awaitsTurn;

  /** Whether that turn has come. */
  boolean hasTurn;

  /** How many of the next entries an overdraft has been asked for. */
  int overdrawn;

  OutboxLane(Object key, boolean isShared) {
    this.key = key;
    entries = isShared ? new TreeSet<>(CallbackOrder.OLDEST_FIRST) : new ArrayDeque<>(1);
  }

  /** A label and all processes that were born with it share a lane, as do a call and its caller. */
  static Object keyOf(AnyPid<?> pid) {
    AnyPid<?> process = pid.process();
    long mark = PidNumbers.markIn(process.number());
    return mark != 0 ? (Object) mark : process;
  }

  /** The oldest entry that is still waiting. */
  @Nullable OutboxEntry first() {
    while (!entries.isEmpty() && !entries.getFirst().isWaiting()) {
      entries.removeFirst();
    }
    return entries.isEmpty() ? null : entries.getFirst();
  }

  /**
   * Call this before the first entry leaves. What has gathered leaves in one burst, which must not
   * overflow a receiver that keeps up with its senders.
   */
  void overdrawFor(OutboxEntry first, AnyPid<?> receiver, long now) {
    if (overdrawn == 0 && now - first.lateAt >= 0) {
      long bytes = 0;
      for (OutboxEntry next : entries) {
        if (!receiver.equals(next.receiver) || overdrawn == ENTRIES_PER_OVERDRAFT) {
          break;
        }
        overdrawn++;
        bytes += next.bytes;
      }
      receiver.overdraw(overdrawn, bytes);
    }
    overdrawn = Math.max(0, overdrawn - 1);
  }
}
