package dev.troupe.cluster.protocol;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A few numbers in the machine's memory. They outlive a process, but no power cut, and are in no
 * copy of a disk. Each is 0 at first, and is set atomically and in order. Thread-safe, and nothing
 * blocks.
 */
public interface Marks {
  /** How many there are under one name. */
  int COUNT = 128;

  /** Ones that last only as long as they are referred to. */
  static Marks inHeap() {
    var all = new AtomicLongArray(COUNT);
    return new Marks() {
      @Override
      public long get(int index) {
        return all.get(index);
      }

      @Override
      public void set(int index, long value) {
        all.set(index, value);
      }
    };
  }

  long get(int index);

  void set(int index, long value);
}
