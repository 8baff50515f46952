package dev.troupe.tidewire.lease;

import dev.troupe.tidewire.lease.LeaseMessage.Edits;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * What a lessee has yet to tell one grantor of the users that it holds. That is a numbered series
 * of edits, which are sent until the grantor has applied them.
 */
final class Interest {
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

  Edits toSend() {
    int count = Math.min(size, MOST_AT_ONCE);
    if (count < size) {
      unsentAfter = madeAfter;
    }
    sent = applied + count;
    List<Long> edits = Arrays.stream(open, 0, count).boxed().toList();
    return new Edits(series, applied, edits, applied + size, madeAfter);
  }

  /** Returns false if the grantor has lost edits, so that another series must begin. */
  boolean onApplied(long ofSeries, long count) {
    if (ofSeries != series || count == applied) {
      return true;
    }
    if (count < applied) {
      return false;
    }
    int done = (int) (count - applied);
    size -= done;
    open = Arrays.copyOfRange(open, done, done + Math.max(16, size));
    applied = count;
    madeAfter = count == sent ? unsentAfter : madeAfter;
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
