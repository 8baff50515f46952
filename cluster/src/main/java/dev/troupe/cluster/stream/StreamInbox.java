package dev.troupe.cluster.stream;

import static dev.troupe.cluster.stream.StreamOutbox.FRAME_HEADER_BYTES;

import java.util.Arrays;

/**
 * Cuts the run of bytes of one lane into frames. It outlives connections: bytes that a new
 * connection repeats are skipped by their position, and a frame may begin on one and end on the
 * next.
 */
final class StreamInbox {
  /** Gets each whole frame. */
  interface Sink {
    void accept(int channel, byte[] bytes, int offset, int length);
  }

  private static final int KEPT_BUFFER_BYTES = 16 << 10;

  /** A group commit's frames are often this large, and counting all streams' takes long. */
  private static final int UNCOUNTED_BYTES = 64 << 10;

  private static final byte[] EMPTY = {};

  private final Sink sink;
  private final Runnable onGrowth;
  private byte[] partial = EMPTY;
  private int partialLength;
  private volatile long received;
  private long frames;
  private long delivered;

  /** {@code onGrowth} runs when a large unfinished frame has taken more memory. */
  StreamInbox(Sink sink, Runnable onGrowth) {
    this.sink = sink;
    this.onGrowth = onGrowth;
  }

  void accept(long position, byte[] bytes, int offset, int length) {
    long repeated = received - position;
    if (repeated < 0 || position < 0) {
      throw new MalformedException("it skipped bytes of the stream");
    }
    if (repeated >= length) {
      return;
    }
    int at = offset + (int) repeated;
    int end = offset + length;
    while (at < end) {
      at = partialLength == 0 ? deliverInPlace(bytes, at, end) : at;
      at = at < end ? gather(bytes, at, end) : at;
    }
    received = position + length;
  }

  private int deliverInPlace(byte[] bytes, int start, int end) {
    int at = start;
    while (end - at >= FRAME_HEADER_BYTES) {
      int size = sizeOfFrameAt(bytes, at);
      if (size > end - at) {
        break;
      }
      deliver(bytes, at, size);
      at += size;
    }
    return at;
  }

  /** Adds to the unfinished frame, as far as the end of its header or of itself. */
  private int gather(byte[] bytes, int at, int end) {
    int wanted =
        partialLength < FRAME_HEADER_BYTES ? FRAME_HEADER_BYTES : sizeOfFrameAt(partial, 0);
    int count = Math.min(wanted - partialLength, end - at);
    if (partialLength + count > partial.length) {
      // Memory follows the bytes that have come, not the length that the peer announced.
      partial = Arrays.copyOf(partial, (int) Math.min(wanted, 8L * (partialLength + count)));
      if (partial.length > UNCOUNTED_BYTES) {
        onGrowth.run();
      }
    }
    System.arraycopy(bytes, at, partial, partialLength, count);
    partialLength += count;
    if (partialLength >= FRAME_HEADER_BYTES && partialLength == sizeOfFrameAt(partial, 0)) {
      byte[] whole = partial;
      int size = partialLength;
      partialLength = 0;
      partial = whole.length > KEPT_BUFFER_BYTES ? EMPTY : whole;
      deliver(whole, 0, size);
    }
    return at + count;
  }

  private void deliver(byte[] bytes, int at, int size) {
    frames++;
    sink.accept(bytes[at + 4] & 0xff, bytes, at + FRAME_HEADER_BYTES, size - FRAME_HEADER_BYTES);
    delivered += size;
  }

  private static int sizeOfFrameAt(byte[] bytes, int at) {
    int length = (int) StreamOutbox.INT.get(bytes, at);
    if (length < 0 || length > Stream.MAX_FRAME_BYTES) {
      throw new MalformedException(
          "it sent a frame of %s bytes, and the limit is %d"
              .formatted(Integer.toUnsignedString(length), Stream.MAX_FRAME_BYTES));
    }
    return FRAME_HEADER_BYTES + length;
  }

  /** Frees an unfinished frame once the stream has ended. */
  void discard() {
    partial = EMPTY;
    partialLength = 0;
  }

  /** The memory that it holds for an unfinished frame. */
  long gathering() {
    return partial.length;
  }

  long received() {
    return received;
  }

  /** Where the frame starts that is being delivered, or will be next. */
  long delivered() {
    return delivered;
  }

  long frames() {
    return frames;
  }
}
