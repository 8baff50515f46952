package dev.troupe.node.inspect;

/**
 * A counter's value for each process. Two arrays, since the collector would pause the node to copy
 * the half a million objects of a map.
 */
final class Readings {
  private long[] numbers;
  private int[] values;
  private int size;

  Readings(int expected) {
    numbers = new long[2 * expected + 16];
    values = new int[numbers.length];
  }

  /** No process has the number 0, which marks a free slot. */
  void put(long number, int value) {
    if (++size > numbers.length / 4 * 3) {
      grow();
    }
    int slot = slotOf(number);
    numbers[slot] = number;
    values[slot] = value;
  }

  /** By how much the counter has grown, also if it has wrapped or the process is new. */
  long growth(long number, int value) {
    return Integer.toUnsignedLong(value - values[slotOf(number)]);
  }

  private int slotOf(long number) {
    int slot = (int) ((number * 0x9E3779B97F4A7C15L) >>> 33) % numbers.length;
    while (numbers[slot] != 0 && numbers[slot] != number) {
      slot = (slot + 1) % numbers.length;
    }
    return slot;
  }

  private void grow() {
    var larger = new Readings(numbers.length);
    for (int slot = 0; slot < numbers.length; slot++) {
      if (numbers[slot] != 0) {
        larger.put(numbers[slot], values[slot]);
      }
    }
    numbers = larger.numbers;
    values = larger.values;
  }
}
