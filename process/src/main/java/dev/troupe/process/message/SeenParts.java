package dev.troupe.process.message;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * The heavy parts of messages that have been weighed already, by identity, so that each is counted
 * once. It keeps them alive. Forgetting a part is safe, since that can only overstate a weight.
 */
public final class SeenParts {
  /** Past this many it starts again with heavier parts only, which bounds its size and its work. */
  private static final int CAPACITY = 1 << 17;

  private final boolean includesLeaves;
  private final Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>());
  private long lightest;

  private SeenParts(int lightest, boolean includesLeaves) {
    this.lightest = lightest;
    this.includesLeaves = includesLeaves;
  }

  /** Only to keep a walk short. A string counts each time, as it will once it is encoded. */
  static SeenParts ofOneMessage() {
    return new SeenParts(1 << 10, false);
  }

  /** For finding out how much of the heap many messages take together. */
  public static SeenParts ofManyMessages() {
    return new SeenParts(256, true);
  }

  /** Whether something of this weight is worth a look. Lighter things always count in full. */
  public boolean considers(long weight) {
    return weight >= lightest;
  }

  /** What one more message, which weighs {@code alone} by itself, adds to those before it. */
  public int weighNewParts(Object message, int alone) {
    try {
      return considers(alone) ? (int) Math.min(Scale.add(0, message, 0, this), alone) : alone;
    } catch (Flaw _) {
      return alone; // One of the runtime's own, which was given a weight and not checked.
    }
  }

  boolean contains(Object part) {
    return !parts.isEmpty() && parts.contains(part);
  }

  void remember(Object part, long weight) {
    if (considers(weight) && parts.add(part) && parts.size() > CAPACITY) {
      parts.clear();
      lightest *= 4;
    }
  }

  /**
   * Whether a part that is not looked into, such as a string, has been seen before. From now on it
   * has.
   */
  public boolean isRepeatedLeaf(Object leaf, long weight) {
    if (!includesLeaves || !considers(weight)) {
      return false;
    }
    boolean repeated = contains(leaf);
    remember(leaf, repeated ? 0 : weight);
    return repeated;
  }
}
