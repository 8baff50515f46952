package dev.troupe.topics.log;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An endless sequence of bytes, of which only the newest segments are kept. A byte's <i>address</i>
 * is its number in that sequence. Its {@link LogStore} guards it.
 */
final class Ring {
  /** A piece of memory, and when the last message that reaches into it expires. */
  static final class Segment {
    final ByteBuffer bytes;
    long expiresAt;

    Segment(int size) {
      bytes = ByteBuffer.allocateDirect(size);
    }
  }

  private final int segmentBytes;
  private final @Nullable Segment[] segments;

  /** The address of the oldest segment. Any thread may read it. */
  private volatile long start;

  private long end;
  private int count;

  Ring(int segmentBytes, int mostSegments) {
    this.segmentBytes = segmentBytes;
    segments = new Segment[mostSegments];
  }

  boolean contains(long address) {
    return address >= start;
  }

  int segmentCount() {
    return count;
  }

  /** How many bytes can be written before another segment is needed. */
  long room() {
    return start + (long) count * segmentBytes - end;
  }

  boolean oldestHasExpired(long now) {
    return count > 0 && now - segmentAt(start).expiresAt >= 0;
  }

  /** Whether its oldest segment holds a message, and has not just been added for the next one. */
  boolean hasMessages() {
    return end > start;
  }

  long oldestExpiresAt() {
    return segmentAt(start).expiresAt;
  }

  void add(Segment segment) {
    segments[indexOf(start + (long) count++ * segmentBytes)] = segment;
  }

  Segment removeOldest() {
    Segment oldest = segmentAt(start);
    segments[indexOf(start)] = null;
    count--;
    long next = start + segmentBytes;
    start = next;
    end = Math.max(end, next);
    return oldest;
  }

  /** How many of the oldest segments hold nothing that expires after this time, up to a most. */
  int segmentsExpiredBy(long time, long most) {
    int expired = 0;
    while (expired < Math.min(count, most)
        && time - segmentAt(start + (long) expired * segmentBytes).expiresAt >= 0) {
      expired++;
    }
    return expired;
  }

  /** Sets aside the next bytes, for which there is {@link #room}. Returns their address. */
  long reserve(int length, long expiresAt) {
    long address = end;
    end += length;
    for (long at = address - address % segmentBytes; at < end; at += segmentBytes) {
      Segment segment = segmentAt(at);
      if (at >= address || expiresAt - segment.expiresAt > 0) {
        segment.expiresAt = expiresAt;
      }
    }
    return address;
  }

  /** Fills bytes that have been reserved, and are still contained. */
  void write(long address, byte[] source, int offset, int length) {
    for (int done = 0; done < length; ) {
      int at = (int) ((address + done) % segmentBytes);
      int part = Math.min(length - done, segmentBytes - at);
      segmentAt(address + done).bytes.put(at, source, offset + done, part);
      done += part;
    }
  }

  byte[] read(long address, int length) {
    byte[] target = new byte[length];
    for (int done = 0; done < length; ) {
      int at = (int) ((address + done) % segmentBytes);
      int part = Math.min(length - done, segmentBytes - at);
      segmentAt(address + done).bytes.get(at, target, done, part);
      done += part;
    }
    return target;
  }

  private Segment segmentAt(long address) {
    return Objects.requireNonNull(segments[indexOf(address)]);
  }

  private int indexOf(long address) {
    return (int) (address / segmentBytes % segments.length);
  }
}
