package dev.troupe.state.memory;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Small pieces of memory, each known by a number other than {@link #NONE}. They are cut from slabs
 * that are allocated as needed and never given back. A freed cell is used again for its own size.
 */
public final class Cells {
  static final int NONE = 0;
  static final int MAX_BYTES = 2048;
  private static final int UNIT_BITS = 4;
  private static final int UNIT = 1 << UNIT_BITS;
  private static final int LARGE_SLAB_BITS = 20;
  private static final int SMALL_SLAB_BITS = 14;
  private static final long LARGEST_BUDGET = 16L << 30;

  /** A log can hold more for a while than its store did, and that is no reason to move rows. */
  private static final long OVERDRAFT = 4 << 20;

  private final long budget;
  private final int slabBits;
  private final int[] firstFree = new int[MAX_BYTES / UNIT + 1];
  private ByteBuffer[] slabs = {};
  private long cut = UNIT;
  private long used;
  private long contentBytes;

  /** A budget of less than 1 MiB, as in a simulation, is taken from the heap. */
  public Cells(long budget) {
    this.budget = Math.min(budget, LARGEST_BUDGET);
    slabBits = budget < 1 << LARGE_SLAB_BITS ? SMALL_SLAB_BITS : LARGE_SLAB_BITS;
  }

  /** How many bytes it may take. */
  public long budget() {
    return budget;
  }

  /** The size of the entries and values of all rows. */
  public long contentBytes() {
    return contentBytes;
  }

  void countContent(int change) {
    contentBytes += change;
  }

  /** Frees every cell. */
  public void clear() {
    Arrays.fill(firstFree, NONE);
    cut = UNIT;
    used = 0;
    contentBytes = 0;
  }

  /** Whether less than a quarter of the budget is free. */
  public boolean isCrowded() {
    return used > budget - budget / 4;
  }

  /** Whether it has taken so much beyond its budget that it must take no more. */
  public boolean isOverdrawn() {
    return cut > budget + OVERDRAFT;
  }

  /** Whether a cell of this size would stay within the budget. */
  boolean hasRoom(int bytes) {
    return bytes <= MAX_BYTES && (firstFree[units(bytes)] != NONE || cut + bytes <= budget);
  }

  /** Takes a cell, even beyond the budget. Its contents are arbitrary. */
  int take(int bytes) {
    int units = units(bytes);
    used += footprint(bytes);
    int cell = firstFree[units];
    if (cell == NONE) {
      return cutNew(footprint(bytes));
    }
    firstFree[units] = getInt(cell, 0);
    return cell;
  }

  /** Gives back a cell that was taken with this size. */
  void free(int cell, int bytes) {
    int units = units(bytes);
    used -= footprint(bytes);
    putInt(cell, 0, firstFree[units]);
    firstFree[units] = cell;
  }

  ByteBuffer slab(int cell) {
    return slabs[cell >>> (slabBits - UNIT_BITS)];
  }

  /** Where a cell begins in its slab. */
  int start(int cell) {
    return (cell << UNIT_BITS) & ((1 << slabBits) - 1);
  }

  int getInt(int cell, int offset) {
    return slab(cell).getInt(start(cell) + offset);
  }

  void putInt(int cell, int offset, int value) {
    slab(cell).putInt(start(cell) + offset, value);
  }

  private int cutNew(int bytes) {
    int slab = (int) ((cut + bytes - 1) >>> slabBits);
    long start = Math.max(cut, (long) slab << slabBits);
    cut = start + bytes;
    if (slab == slabs.length) {
      slabs = Arrays.copyOf(slabs, slab + 1);
      slabs[slab] = newSlab();
    }
    return (int) (start >>> UNIT_BITS);
  }

  private ByteBuffer newSlab() {
    int size = 1 << slabBits;
    return slabBits == LARGE_SLAB_BITS
        ? ByteBuffer.allocateDirect(size)
        : ByteBuffer.allocate(size);
  }

  /** What a cell of this size takes of the budget. */
  static int footprint(int bytes) {
    return units(bytes) * UNIT;
  }

  private static int units(int bytes) {
    return (bytes + UNIT - 1) >>> UNIT_BITS;
  }
}
