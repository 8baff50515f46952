package dev.troupe.tidewire.chat.session;

import dev.troupe.process.HeapShare;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the watches of all sessions on one node. Each takes a kilobyte, and one of the node's
 * subscriptions, and so does each user, which cannot run without. Thread-safe.
 *
 * <p>Once all are taken, a new one takes the place of the newest of the user who has the most. So a
 * user is refused only if nobody has two more, and loses one only while nobody has more.
 */
public final class WatchBudget {
  /** Half of those subscriptions, and so an eighth of the heap. */
  static final int IN_ALL = Math.clamp(HeapShare.SUBSCRIPTIONS.bytes() / 256 / 2, 0, 1 << 30);

  /** What holds the place of one watch. */
  interface Holder {
    /** Any thread may call it, and it must end the watch's subscription. */
    void onDisplaced();
  }

  private record Share(String user, SequencedSet<Holder> watches) {}

  private final Map<String, Share> byUser = new HashMap<>();
  private final NavigableSet<Share> bySize =
      new TreeSet<>(
          Comparator.<Share>comparingInt(it -> it.watches().size()).thenComparing(Share::user));
  private int used;

  /** Whether {@link #take} would succeed now. */
  synchronized boolean hasRoomFor(String user) {
    return used < IN_ALL || bySize.last().watches().size() >= sizeOf(byUser.get(user)) + 2;
  }

  /**
   * Returns whether the user's watch has got a place, which it keeps until {@link #release}.
   *
   * @param renewed gives up its place for it, if it still has one
   */
  boolean take(String user, Holder watch, @Nullable Holder renewed) {
    Holder displaced = null;
    synchronized (this) {
      if (renewed != null) {
        release(user, renewed);
      }
      if (!hasRoomFor(user)) {
        return false;
      }
      if (used >= IN_ALL) {
        displaced = bySize.last().watches().getLast();
        release(bySize.last().user(), displaced);
      }
      add(user, watch);
    }
    if (displaced != null) {
      displaced.onDisplaced();
    }
    return true;
  }

  synchronized void release(String user, Holder watch) {
    if (!(byUser.get(user) instanceof Share share) || !share.watches().contains(watch)) {
      return;
    }
    bySize.remove(share);
    share.watches().remove(watch);
    used--;
    if (share.watches().isEmpty()) {
      byUser.remove(user);
    } else {
      bySize.add(share);
    }
  }

  private void add(String user, Holder watch) {
    Share share =
        byUser.computeIfAbsent(user, _ -> new Share(user, LinkedHashSet.newLinkedHashSet(1)));
    bySize.remove(share);
    share.watches().add(watch);
    bySize.add(share);
    used++;
  }

  private static int sizeOf(@Nullable Share share) {
    return share == null ? 0 : share.watches().size();
  }
}
