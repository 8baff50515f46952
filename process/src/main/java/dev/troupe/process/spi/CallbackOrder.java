package dev.troupe.process.spi;

import dev.troupe.process.schedule.TaskThread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry's place in the outbox that all callbacks share. That outbox's lock guards it.
 *
 * <p>An entry that may be for anybody stands aside there. Only the later entries of its own
 * callback wait for it, and whatever is behind those in their lanes.
 */
final class CallbackOrder {
  static final Comparator<OutboxEntry> OLDEST_FIRST =
      Comparator.<OutboxEntry>comparingLong(entry -> entry.order().sent)
          .thenComparingLong(entry -> entry.order().serial);

  /** The parts of a fan-out have the same. */
  private final long sent;

  private final long serial;

  /** The last entry before it that its callback has put aside. */
  private @Nullable OutboxEntry behind;

  private final List<OutboxEntry> followers = new ArrayList<>(0);
  private boolean isFollowing;

  private CallbackOrder(long sent, long serial, @Nullable OutboxEntry behind) {
    this.sent = sent;
    this.serial = serial;
    this.behind = behind;
  }

  /** For an entry that the calling thread is adding. */
  static CallbackOrder of(OutboxEntry entry, long serial) {
    var order = new CallbackOrder(serial, serial, asideOfCaller(entry.outbox));
    if (entry.isAside && TaskThread.current() instanceof TaskThread worker) {
      worker.noteForCallback(entry);
    }
    return order;
  }

  /** What the calling thread's callback has put aside there, if that still waits. */
  static @Nullable OutboxEntry asideOfCaller(SenderOutbox outbox) {
    return TaskThread.current() instanceof TaskThread worker
            && worker.noteOfCallback() instanceof OutboxEntry last
            && last.outbox == outbox
        ? waitingFrom(last)
        : null;
  }

  /** For one part of this entry's fan-out. */
  CallbackOrder part(long itsSerial) {
    return new CallbackOrder(sent, itsSerial, null);
  }

  /** If the entry must wait for another, it will be among that one's {@link #takeFollowers}. */
  static boolean holdsBack(OutboxEntry entry) {
    if (!(entry.order instanceof CallbackOrder order)) {
      return false;
    }
    order.behind = waitingFrom(order.behind);
    if (order.behind instanceof OutboxEntry earlier && !order.isFollowing) {
      order.isFollowing = true;
      earlier.order().followers.add(entry);
    }
    return order.behind != null;
  }

  /** Those that have waited for this entry, which is gone. */
  List<OutboxEntry> takeFollowers() {
    List<OutboxEntry> taken = List.copyOf(followers);
    followers.clear();
    taken.forEach(follower -> follower.order().isFollowing = false);
    return taken;
  }

  /** It shortens the way for the next search, which keeps a long chain from costing its square. */
  private static @Nullable OutboxEntry waitingFrom(@Nullable OutboxEntry last) {
    OutboxEntry found = last;
    while (found != null && !found.isWaiting()) {
      found = found.order().behind;
    }
    for (OutboxEntry gone = last; gone != null && gone != found; ) {
      CallbackOrder order = gone.order();
      gone = order.behind;
      order.behind = found;
    }
    return found;
  }
}
