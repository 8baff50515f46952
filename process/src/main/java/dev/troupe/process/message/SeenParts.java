package dev.troupe.process.message;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * The heavy parts of messages that have been weighed already, by identity, so that each is counted
 * once. It keeps them alive. Forgetting a part is safe, since that can only overstate a weight.
 */
public final class SeenParts {
  private static final int LEAST_CAPACITY = 1 << 17;
  private static final int MOST_CAPACITY = 1 << 20;

  private final boolean isOfManyMessages;
  private final int capacity;
  private Set<Object> parts = newSet();

  /** Those that have not been met since {@link #parts} was last full. */
  private Set<Object> olderParts = Set.of();

  private long lightest;
  private long ceiling = Long.MAX_VALUE;

  private SeenParts(int lightest, int capacity, boolean isOfManyMessages) {
    this.lightest = lightest;
    this.capacity = capacity;
    this.isOfManyMessages = isOfManyMessages;
  }

  /**
   * Only to keep a walk short. A string counts each time, as it will once it is encoded. When it is
   * full it starts again with heavier parts only, which bounds its size and the walk.
   */
  static SeenParts ofOneMessage() {
    return new SeenParts(1 << 10, LEAST_CAPACITY, false);
  }

  /**
   * For finding out how much of the heap many messages take together, if that is about {@code
   * bytes}. When it is full it forgets the parts that it has not met for longest.
   */
  public static SeenParts ofManyMessages(long bytes) {
    return new SeenParts(256, Math.clamp(bytes >> 10, LEAST_CAPACITY, MOST_CAPACITY), true);
  }

  /**
   * What one more message, which weighs {@code alone} by itself, adds to those before it. The work
   * that this takes is in proportion to the result.
   */
  public int weighNewParts(Object message, int alone) {
    ceiling = alone;
    try {
      return considers(alone)
          ? (int) Math.min(MessageSizer.add(0, message, 0, this), alone)
          : alone;
    } catch (Flaw _) {
      return alone; // One of the runtime's own, which was given a weight and not checked.
    }
  }

  /**
   * Whether a part that is not looked into, such as a string, has been seen before. From now on it
   * has.
   */
  public boolean isRepeatedLeaf(Object leaf, long weight) {
    if (!isOfManyMessages || !considers(weight)) {
      return false;
    }
    boolean repeated = contains(leaf);
    remember(leaf, repeated ? 0 : weight);
    return repeated;
  }

  /** Whether the message in hand has been found to save nothing, so that its walk may end. */
  boolean isPastCeiling(long total) {
    return total > ceiling;
  }

  boolean contains(Object part) {
    if (!parts.isEmpty() && parts.contains(part)) {
      return true;
    }
    boolean isOlder = !olderParts.isEmpty() && olderParts.contains(part);
    if (isOlder) {
      add(part);
    }
    return isOlder;
  }

  void remember(Object part, long weight) {
    if (considers(weight)) {
      add(part);
    }
  }

  /** Whether something of this weight is worth a look. Lighter things always count in full. */
  private boolean considers(long weight) {
    return weight >= lightest;
  }

  private void add(Object part) {
    if (!parts.add(part) || parts.size() <= capacity) {
      return;
    }
    if (isOfManyMessages) {
      olderParts = parts;
    } else {
      lightest *= 4;
    }
    parts = newSet();
  }

  private static Set<Object> newSet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
