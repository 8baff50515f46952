package dev.troupe.topics.log;

import dev.troupe.process.Bytes;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.Retention;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of all messages that a node retains. Thread-safe.
 *
 * <p>Light, medium and heavy topics each write to a {@link Ring} of their own. When the budget is
 * used up, the largest ring gives up its oldest segment. So a heavy topic may use all memory that
 * nobody else wants, but cannot push the light ones below a third of it.
 */
public final class LogStore {
  /** The handle of a message that was too large to be retained. */
  static final long NOWHERE = -1;

  private static final int RINGS = 3;
  private static final int FEWEST_SEGMENTS = 32;
  private static final int LARGEST_SEGMENT = 64 << 10;

  /** A message takes at least this much, which bounds the topics' arrays on the heap as well. */
  private static final int SMALLEST_RECORD = 96;

  private final Clock clock;
  private final long budget;
  private final long age;
  private final int segmentBytes;
  private final int mostSegments;
  private final BriefLock lock = new BriefLock();
  private final Ring[] rings = new Ring[RINGS];
  private final byte[] scratch = new byte[SMALLEST_RECORD];
  private volatile int allocated;

  public LogStore(Retention retention, Clock clock) {
    this.clock = clock;
    budget = retention.bytes();
    age = retention.age().toNanos();
    segmentBytes = (int) Math.min(LARGEST_SEGMENT, budget / FEWEST_SEGMENTS);
    mostSegments = (int) (budget / segmentBytes);
    Arrays.setAll(rings, _ -> new Ring(segmentBytes, mostSegments));
  }

  /** How long a message is retained, in nanoseconds. */
  public long age() {
    return age;
  }

  /** The memory that has been taken so far. It is used again, but not given back. */
  public long allocatedBytes() {
    return (long) allocated * segmentBytes;
  }

  long now() {
    return clock.now();
  }

  /**
   * Stores a message, and returns a handle for it.
   *
   * @param topicCount how many messages its topic retains
   */
  long write(byte[] source, int offset, int length, long topicCount, long now) {
    int size = Math.max(SMALLEST_RECORD, Integer.BYTES + length);
    if (size > budget / 4) {
      return NOWHERE;
    }
    long topicBytes = (topicCount + 1) * size;
    int weightClass = topicBytes < budget / 2048 ? 0 : topicBytes < budget / 32 ? 1 : 2;
    Ring ring = rings[weightClass];
    lock.lock();
    try {
      while (ring.room() < size) {
        ring.add(takeSegment(now));
      }
      long address = ring.end();
      ByteBuffer.wrap(scratch).putInt(length);
      ring.write(scratch, 0, Integer.BYTES, now + age);
      ring.write(source, offset, length, now + age);
      ring.write(scratch, 0, size - length - Integer.BYTES, now + age);
      return address * RINGS + weightClass;
    } finally {
      lock.unlock();
    }
  }

  boolean contains(long handle) {
    return handle != NOWHERE && ringOf(handle).contains(handle / RINGS);
  }

  /** The message, or null if it has been evicted. */
  @Nullable Bytes read(long handle) {
    lock.lock();
    try {
      if (!contains(handle)) {
        return null;
      }
      long address = handle / RINGS;
      int length = ByteBuffer.wrap(ringOf(handle).read(address, Integer.BYTES)).getInt();
      return Bytes.copyOf(ringOf(handle).read(address + Integer.BYTES, length));
    } finally {
      lock.unlock();
    }
  }

  private Ring ringOf(long handle) {
    return rings[(int) (handle % RINGS)];
  }

  /**
   * Prefers an expired segment to new memory, and that to an eviction. The largest ring has a third
   * of the budget and a message at most a quarter, so no ring loses the room that it is gathering.
   */
  private Ring.Segment takeSegment(long now) {
    Ring largest = rings[0];
    for (Ring ring : rings) {
      if (ring.oldestHasExpired(now)) {
        return fresh(ring.removeOldest(), now);
      }
      largest = ring.segmentCount() > largest.segmentCount() ? ring : largest;
    }
    if (allocated == mostSegments) {
      return fresh(largest.removeOldest(), now);
    }
    var segment = new Ring.Segment(segmentBytes);
    allocated = 1 + Arrays.stream(rings).mapToInt(Ring::segmentCount).sum();
    return fresh(segment, now);
  }

  private Ring.Segment fresh(Ring.Segment segment, long now) {
    segment.expiresAt = now + age;
    return segment;
  }
}
