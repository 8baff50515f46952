package dev.troupe.tidewire.lease;

import dev.troupe.tidewire.lease.LeaseMessage.Edits;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * What a lessee has yet to tell one grantor of the users that it holds. That is a numbered series
 * of edits. Each is sent once, and again only if an answer shows that it was lost. So a grantor
 * that is behind gets no more work for that.
 */
final class Interest {
  /** So many are on their way at most. */
  private static final int MOST_AT_ONCE = 16_384;

  private static final int KIND_BITS = 2;

  /** What an edit does with its key. */
  enum Kind {
    HOLD,
    DROP,
    /** All held users of the key's shard have been named, so the others' revisions may stay out. */
    NARROW,
    WIDEN
  }

  private static final Kind[] KINDS = Kind.values();

  private final long series;
  private final BitSet shards = new BitSet();
  private long[] open = new long[16];
  private int size;
  private long applied;
  private long sent;

  /** The date of the last request that had any edit. */
  private long sentAt;

  /** The grantor had had so many revisions before the oldest open edit was made, or more. */
  private long madeAfter;

  /** The same for the edits that follow those that were sent. */
  private long unsentAfter;

  Interest(long series) {
    this.series = series;
  }

  static Kind kindOf(long edit) {
    return KINDS[(int) edit & ((1 << KIND_BITS) - 1)];
  }

  static long keyOf(long edit) {
    return edit >>> KIND_BITS;
  }

  /** From now on it covers just these shards. */
  void cover(Set<Integer> wanted, Keys held, long position) {
    for (int shard : shards.stream().filter(it -> !wanted.contains(it)).toArray()) {
      add(Kind.WIDEN, Keys.of(shard, 0), position);
      held.forEachKeyOf(shard, key -> add(Kind.DROP, key, position));
      shards.clear(shard);
    }
    for (int shard : wanted) {
      if (!shards.get(shard)) {
        shards.set(shard);
        held.forEachKeyOf(shard, key -> add(Kind.HOLD, key, position));
        add(Kind.NARROW, Keys.of(shard, 0), position);
      }
    }
  }

  /** {@code position} is the highest count of revisions that the grantor has told. */
  void add(Kind kind, long key, long position) {
    if (size == 0) {
      madeAfter = position;
    }
    if (applied + size == sent) {
      unsentAfter = position;
    }
    if (size == open.length) {
      open = Arrays.copyOf(open, 2 * size);
    }
    open[size++] = key << KIND_BITS | kind.ordinal();
  }

  /** For the request of that date. */
  Edits toSend(long date) {
    int from = (int) (sent - applied);
    int to = Math.min(size, MOST_AT_ONCE);
    if (to < size) {
      unsentAfter = madeAfter;
    }
    sentAt = to > from ? date : sentAt;
    sent = applied + to;
    List<Long> edits = Arrays.stream(open, from, to).boxed().toList();
    return new Edits(series, applied + from, edits, applied + size, madeAfter);
  }

  /**
   * Returns false if the grantor has lost edits that it had applied, so that another series must
   * begin.
   *
   * @param date of the last request that the grantor has had
   */
  boolean onApplied(long ofSeries, long count, long date) {
    if (ofSeries != series) {
      return true;
    }
    if (count < applied) {
      return false;
    }
    if (count > applied) {
      int done = (int) (count - applied);
      size -= done;
      open = Arrays.copyOfRange(open, done, done + Math.max(16, size));
      applied = count;
      madeAfter = count == sent ? unsentAfter : madeAfter;
    }
    if (count > sent || (count < sent && date - sentAt >= 0)) {
      sent = count;
      unsentAfter = madeAfter;
    }
    return true;
  }

  /** Whether edits were sent, and have not been answered. */
  boolean isAwaited() {
    return sent > applied;
  }

  boolean isLong() {
    return size >= MOST_AT_ONCE;
  }
}
