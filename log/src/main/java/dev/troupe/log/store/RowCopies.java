package dev.troupe.log.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies of small rows, in pages that are cut into slots of a few sizes. A copy is known by its
 * slot. Not thread-safe.
 */
final class RowCopies {
  /** No slot. */
  static final int NONE = 0;

  private static final int PAGE_BYTES = 16 << 10;
  private static final int GRAIN_BYTES = 32;
  private static final int MOST_GRAINS = 64;
  private static final int GRAINS_A_PAGE = PAGE_BYTES / GRAIN_BYTES;

  /** What all shards may yet take for pages. */
  private final AtomicLong room;

  private final List<ByteBuffer> pages = new ArrayList<>();

  /** By grains, the first of the free slots. Each of those begins with the next. */
  private final int[] free = new int[MOST_GRAINS + 1];

  private int grainsLeft;

  RowCopies(AtomicLong room) {
    this.room = room;
  }

  /** Returns {@link #NONE} if the row is too large, or there is no more than that room. */
  int add(byte[] row, long roomToLeave) {
    int grains = grainsOf(row.length);
    int slot = grains > MOST_GRAINS ? NONE : take(grains, roomToLeave);
    if (slot != NONE) {
      pageOf(slot).putShort(at(slot), (short) row.length).put(at(slot) + Short.BYTES, row);
    }
    return slot;
  }

  private int take(int grains, long roomToLeave) {
    int slot = free[grains];
    if (slot != NONE) {
      free[grains] = pageOf(slot).getInt(at(slot));
      return slot;
    }
    if (grainsLeft < grains) {
      if (room.get() - roomToLeave < PAGE_BYTES) {
        return NONE;
      }
      room.addAndGet(-PAGE_BYTES);
      pages.add(ByteBuffer.allocate(PAGE_BYTES));
      grainsLeft = GRAINS_A_PAGE;
    }
    slot = pages.size() * GRAINS_A_PAGE - grainsLeft + 1;
    grainsLeft -= grains;
    return slot;
  }

  byte[] get(int slot) {
    int from = at(slot) + Short.BYTES;
    return Arrays.copyOfRange(pageOf(slot).array(), from, from + lengthOf(slot));
  }

  void remove(int slot) {
    if (slot != NONE) {
      int grains = grainsOf(lengthOf(slot));
      pageOf(slot).putInt(at(slot), free[grains]);
      free[grains] = slot;
    }
  }

  /** Removes all, and gives its pages back. */
  void clear() {
    room.addAndGet((long) pages.size() * PAGE_BYTES);
    pages.clear();
    Arrays.fill(free, NONE);
    grainsLeft = 0;
  }

  private int lengthOf(int slot) {
    return pageOf(slot).getShort(at(slot));
  }

  /** Large rows change their lengths often, and so need few sizes to find a free slot. */
  private static int grainsOf(int length) {
    int grains = Math.ceilDiv(Short.BYTES + length, GRAIN_BYTES);
    int step = Math.max(1, Integer.highestOneBit(grains) / 4);
    return Math.ceilDiv(grains, step) * step;
  }

  private ByteBuffer pageOf(int slot) {
    return pages.get((slot - 1) / GRAINS_A_PAGE);
  }

  private static int at(int slot) {
    return (slot - 1) % GRAINS_A_PAGE * GRAIN_BYTES;
  }
}
