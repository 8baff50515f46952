package dev.troupe.log.store;

import dev.troupe.state.disk.Segments;
import dev.troupe.state.disk.StorageException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Which segment each page of the journal goes to, and what becomes of those that are no longer
 * needed. A busy node soon writes over them. A calm one clears them, since they may hold records
 * that have expired, and deletes all but a few. Thread-safe, but only one chore may run at a time.
 *
 * <p>Invariant: a segment is written over only once it is on disk that no start will look for its
 * pages.
 */
final class SegmentPool {
  /** A node is calm if it has begun no segment for so long. */
  private static final long CALM_AFTER_NANOS = Duration.ofSeconds(10).toNanos();

  /** A spare that has waited so long is cleared, or else deleted, even on a busy node. */
  private static final long LONGEST_SPARE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long BETWEEN_FAILED_FILLS_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A journal that fills a segment sooner than this gets no new spares. Their zeros would double
   * its writes, while its pages are so large that a file's growth adds little to each.
   */
  private static final long RUSH_NANOS = Duration.ofMillis(125).toNanos();

  private static final int MOST_WANTED_SPARES = 4;

  /** Where a page is to be written. */
  record Place(int segment, int offset) {}

  private final Segments files;
  private final LongConsumer keepFrom;
  private final BitSet numbers = new BitSet();

  /** Each has the oldest first. */
  private final Deque<Segment> live = new ArrayDeque<>();

  private final Deque<Segment> dirty = new ArrayDeque<>();
  private final Deque<Segment> clear = new ArrayDeque<>();

  /** The last of the live ones, while it takes pages. */
  private @Nullable Segment open;

  private long droppedBelow;

  /** The pool's own clock. It moves whenever a chore is asked for. */
  private long now;

  private @Nullable Long origin;
  private long beganAt;

  /** The same for the segment before. */
  private long earlierBeganAt = -2 * RUSH_NANOS;

  private long mayFillAt;

  /** {@code keepFrom} stores for good that the changes below a number are not needed. */
  SegmentPool(Segments files, LongConsumer keepFrom) {
    this.files = files;
    this.keepFrom = keepFrom;
  }

  /** For an opening: a page that is needed. They come in order. */
  synchronized void onFound(JournalPage page) {
    if (live.isEmpty() || live.getLast().number != page.segment()) {
      var segment = new Segment(page.segment());
      segment.dirtyBytes = Integer.MAX_VALUE;
      numbers.set(segment.number);
      live.add(segment);
    }
    live.getLast().end = page.end();
  }

  /**
   * For an opening, after the pages: a segment that exists. Writing goes on in a spare, so that no
   * page shares its segment with the remains of a torn one.
   */
  synchronized void onFound(int number, boolean isClear) {
    if (!numbers.get(number)) {
      numbers.set(number);
      var spare = new Segment(number);
      spare.dirtyBytes = isClear ? 0 : Integer.MAX_VALUE;
      (isClear ? clear : dirty).add(spare);
    }
  }

  /** For the next page, which has these changes. */
  synchronized Place reserve(int bytes, long first, long end) {
    if (open == null
        || open.used + bytes > files.segmentBytes()
        || (open.isMadeOnDemand && !clear.isEmpty())) {
      boolean hasSpare = !dirty.isEmpty() || !clear.isEmpty();
      open = !hasSpare ? missing() : dirty.isEmpty() ? clear.removeLast() : dirty.remove();
      open.isMadeOnDemand = !hasSpare;
      open.first = first;
      open.used = 0;
      live.add(open);
      earlierBeganAt = live.size() > 1 ? beganAt : earlierBeganAt;
      beganAt = now;
    }
    var place = new Place(open.number, open.used);
    open.end = end;
    open.used += bytes;
    open.dirtyBytes = Math.max(open.dirtyBytes, open.used);
    return place;
  }

  private Segment missing() {
    var segment = new Segment(numbers.nextClearBit(0));
    numbers.set(segment.number);
    return segment;
  }

  synchronized void dropBelow(long number) {
    droppedBelow = Math.max(droppedBelow, number);
  }

  /** Where the live segments end that are older than so many, or 0 if there are none. */
  synchronized long endOfAllBut(int newest) {
    return live.stream()
        .limit(Math.max(0, live.size() - newest))
        .mapToLong(segment -> segment.end)
        .max()
        .orElse(0);
  }

  /** The most urgent work in the background, if there is any. It blocks, and must be run. */
  synchronized @Nullable Runnable chore(long nanoTime) {
    origin = origin == null ? nanoTime : origin;
    now = nanoTime - origin;
    boolean isCalm = now - beganAt >= CALM_AFTER_NANOS;
    if (open != null && isCalm && open.first < droppedBelow) {
      open = null;
    }
    long needed = firstNeeded();
    int wanted = numbers.isEmpty() ? 0 : Math.clamp(live.size() / 4, 1, MOST_WANTED_SPARES);
    if (needed > 0) {
      return () -> free(needed);
    } else if (now < mayFillAt) {
      return null;
    } else if (dirty.size() + clear.size() < wanted && !isRushed()) {
      Segment more = missing();
      return () -> clear(more);
    } else if (!dirty.isEmpty() && hasWaited(dirty.element(), isCalm)) {
      Segment oldest = dirty.remove();
      return () -> clear(oldest);
    } else if (clear.size() > wanted + 1 && hasWaited(clear.element(), isCalm)) {
      Segment unused = clear.remove();
      return () -> delete(unused);
    }
    return null;
  }

  private boolean isRushed() {
    return beganAt - earlierBeganAt < RUSH_NANOS && now - beganAt < RUSH_NANOS;
  }

  private boolean hasWaited(Segment spare, boolean isCalm) {
    return isCalm || now - spare.since >= LONGEST_SPARE_NANOS;
  }

  /** The end of the last segment that can be freed, or 0 if none can. */
  private long firstNeeded() {
    long needed = 0;
    for (Segment segment : live) {
      if (segment.equals(open) || segment.end > droppedBelow) {
        break;
      }
      needed = segment.end;
    }
    return needed;
  }

  private void free(long below) {
    keepFrom.accept(below);
    synchronized (this) {
      while (live.peek() instanceof Segment oldest && oldest.end <= below) {
        oldest.since = now;
        dirty.add(live.remove());
      }
    }
  }

  /** No page depends on this, so its failure, as on a full disk, is none of the store. */
  private void clear(Segment segment) {
    try {
      files.clear(segment.number, segment.dirtyBytes);
    } catch (StorageException _) {
      synchronized (this) {
        mayFillAt = now + BETWEEN_FAILED_FILLS_NANOS;
      }
      delete(segment);
      return;
    }
    synchronized (this) {
      segment.dirtyBytes = 0;
      segment.since = now;
      clear.add(segment);
    }
  }

  private void delete(Segment segment) {
    files.delete(segment.number);
    synchronized (this) {
      numbers.clear(segment.number);
    }
  }

  private static final class Segment {
    final int number;

    /** While it is live: its changes, and the bytes of their pages. */
    long first;

    long end;
    int used;

    /** From here on it has only zeros. */
    int dirtyBytes;

    /** If so, each write makes it grow, which is slower. */
    boolean isMadeOnDemand;

    /** Since when it is the kind of spare that it is. */
    long since;

    Segment(int number) {
      this.number = number;
    }
  }
}
