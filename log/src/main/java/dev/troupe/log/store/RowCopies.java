package dev.troupe.log.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies of rows, in pages that are cut into slots of a few sizes. A large slot is a page by
 * itself. A copy is known by its slot. Not thread-safe.
 */
final class RowCopies {
  /** No slot. */
  static final int NONE = 0;

  private static final int PAGE_BYTES = 16 << 10;
  private static final int GRAIN_BYTES = 32;
  private static final int MOST_GRAINS = 512;
  private static final int MOST_GRAINS_IN_A_SHARED_PAGE = 64;
  private static final int GRAINS_A_PAGE = PAGE_BYTES / GRAIN_BYTES;

  /** What all shards may yet take for pages. */
  private final AtomicLong room;

  private final List<ByteBuffer> pages = new ArrayList<>();

  /** By grains, the first of the free slots. Each of those begins with the next. */
  private final int[] free = new int[MOST_GRAINS + 1];

  private int nextSlot;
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
    if (grains > MOST_GRAINS_IN_A_SHARED_PAGE) {
      return addPage(grains * GRAIN_BYTES, roomToLeave);
    }
    if (grainsLeft < grains) {
      slot = addPage(PAGE_BYTES, roomToLeave);
      if (slot == NONE) {
        return NONE;
      }
      nextSlot = slot;
      grainsLeft = GRAINS_A_PAGE;
    }
    slot = nextSlot;
    nextSlot += grains;
    grainsLeft -= grains;
    return slot;
  }

  /** Returns its first slot. */
  private int addPage(int bytes, long roomToLeave) {
    if (room.get() - roomToLeave < bytes) {
      return NONE;
    }
    room.addAndGet(-bytes);
    pages.add(ByteBuffer.allocate(bytes));
    return (pages.size() - 1) * GRAINS_A_PAGE + 1;
  }

  static boolean isLarge(byte[] row) {
    return grainsOf(row.length) > MOST_GRAINS_IN_A_SHARED_PAGE;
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
    room.addAndGet(pages.stream().mapToLong(ByteBuffer::capacity).sum());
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
