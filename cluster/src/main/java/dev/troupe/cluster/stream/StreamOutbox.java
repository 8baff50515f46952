package dev.troupe.cluster.stream;

import dev.troupe.process.schedule.BriefLock;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one lane, as a run of bytes, from when they are sent until the peer acknowledges
 * them. Any thread appends; only the network's thread takes and acknowledges.
 *
 * <p>Always {@code acknowledged <= taken <= written}. Bytes below {@code written} never change, so
 * they are read without the lock. A frame is a length of 4 bytes, a channel of 1 and the payload.
 */
final class StreamOutbox {
  /** Gets a piece of the run. */
  interface Sink {
    void accept(long position, byte[] bytes, int offset, int length);
  }

  static final int FRAME_HEADER_BYTES = 5;
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int SMALLEST_CHUNK_BYTES = 1 << 10;
  private static final int LARGEST_CHUNK_BYTES = 64 << 10;

  private static final class Chunk {
    final long start;
    final byte[] bytes;
    @Nullable Chunk next;

    Chunk(long start, int size) {
      this.start = start;
      this.bytes = new byte[size];
    }

    long end() {
      return start + bytes.length;
    }

    Chunk following() {
      if (next == null) {
        throw new IllegalStateException("no chunk follows position " + end());
      }
      return next;
    }
  }

  private final Budget budget;
  private final BriefLock lock = new BriefLock();

  // Guarded by the lock.
  private final byte[] header = new byte[FRAME_HEADER_BYTES];
  private Chunk filling = new Chunk(0, 0);
  private long allocated;
  private long released;
  private boolean closed;

  // Written before `written`, and read after it.
  private long frames;
  private long newestFrame;
  private volatile long written;

  // The network's thread.
  private Chunk oldest = filling;
  private Chunk taking = filling;
  private long taken;
  private long furthestTaken;
  private volatile long acknowledged;

  StreamOutbox(Budget budget) {
    this.budget = budget;
  }

  /** Returns false if closed. */
  boolean append(int channel, byte[] bytes, int offset, int length) {
    lock.lock();
    try {
      if (!closed) {
        write(channel, bytes, offset, length);
      }
      return !closed;
    } finally {
      lock.unlock();
    }
  }

  private void write(int channel, byte[] bytes, int offset, int length) {
    long start = written;
    long end = start + FRAME_HEADER_BYTES + length;
    if (end <= allocated) {
      int at = (int) (start - filling.start);
      INT.set(filling.bytes, at, length);
      filling.bytes[at + 4] = (byte) channel;
      System.arraycopy(bytes, offset, filling.bytes, at + FRAME_HEADER_BYTES, length);
    } else {
      growTo(end);
      INT.set(header, 0, length);
      header[4] = (byte) channel;
      copy(start, header, 0, FRAME_HEADER_BYTES);
      copy(start + FRAME_HEADER_BYTES, bytes, offset, length);
    }
    frames++;
    newestFrame = start;
    written = end;
  }

  /** All chunks are made before any is linked, so running out of memory leaves no half frame. */
  private void growTo(long end) {
    // A quiet lane keeps small chunks, since a node has hundreds of lanes.
    int size = Math.clamp(2 * (end - acknowledged), SMALLEST_CHUNK_BYTES, LARGEST_CHUNK_BYTES);
    Chunk first = new Chunk(allocated, size);
    Chunk last = first;
    while (last.end() < end) {
      last.next = new Chunk(last.end(), size);
      last = last.next;
    }
    filling.next = first;
    budget.take(last.end() - allocated);
    allocated = last.end();
  }

  private void copy(long position, byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (position + done == filling.end()) {
        filling = filling.following();
      }
      int count = (int) Math.min(length - done, filling.end() - position - done);
      System.arraycopy(
          bytes, offset + done, filling.bytes, (int) (position + done - filling.start), count);
      done += count;
    }
  }

  /** Hands over what is new, until {@code window} bytes are unacknowledged. */
  void take(long window, Sink sink) {
    long limit = Math.min(written, acknowledged + window);
    while (taken < limit) {
      while (taken >= taking.end()) {
        taking = taking.following();
      }
      int count = (int) (Math.min(limit, taking.end()) - taken);
      sink.accept(taken, taking.bytes, (int) (taken - taking.start), count);
      taken += count;
    }
    furthestTaken = Math.max(furthestTaken, taken);
  }

  boolean canTake(long window) {
    return taken < Math.min(written, acknowledged + window);
  }

  /** What was under way on a broken connection is to be taken again. */
  void rewind() {
    taken = acknowledged;
    taking = oldest;
  }

  /** Returns how many bytes this newly acknowledges. */
  long acknowledge(long position) {
    if (position > furthestTaken) {
      throw new MalformedException("it acknowledged bytes that were never sent");
    }
    long progress = position - acknowledged;
    if (progress <= 0) {
      return 0;
    }
    acknowledged = position;
    if (oldest.end() < position) {
      while (oldest.end() < position) {
        Chunk done = oldest;
        oldest = done.following();
        // Once promoted, a dead chunk would keep all later ones alive through young collections.
        done.next = null;
      }
      lock.run(() -> releaseUpTo(oldest.start));
    }
    if (taken <= position) {
      rewind();
    }
    return progress;
  }

  private void releaseUpTo(long position) {
    if (position > released) {
      budget.release(position - released);
      released = position;
    }
  }

  /** Refuses further frames and gives back its share of the budget. Any thread. */
  void close() {
    lock.run(
        () -> {
          closed = true;
          releaseUpTo(allocated);
        });
  }

  /** Frees the memory after {@link #close}, since senders may keep referring to this. */
  void discard() {
    filling = new Chunk(allocated, 0);
    oldest = filling;
    taking = filling;
  }

  long backlog() {
    long done = acknowledged;
    return written - done;
  }

  /** What has been taken and not acknowledged. */
  long underWay() {
    return taken - acknowledged;
  }

  long acknowledged() {
    return acknowledged;
  }

  long written() {
    return written;
  }

  /** Where the newest frame starts, or a slightly older one. */
  long newestFrame() {
    return newestFrame;
  }

  /** How many frames were appended, or slightly fewer. */
  long frames() {
    return frames;
  }
}
