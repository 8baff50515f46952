package dev.troupe.cluster.stream;

import static dev.troupe.cluster.stream.WireFormat.LANES;
import static dev.troupe.cluster.stream.WireFormat.MAX_CONTROL_BYTES;
import static dev.troupe.cluster.stream.WireFormat.PREAMBLE;
import static dev.troupe.cluster.stream.WireFormat.RECORD_HEADER_BYTES;
import static dev.troupe.cluster.stream.WireFormat.SEGMENT_HEADER_BYTES;

import dev.troupe.cluster.protocol.Lane;
import java.nio.ByteBuffer;

/** Parses {@link WireFormat} from bytes cut anywhere. Segments pass through without a copy. */
final class RecordReader {
  /** Gets what was parsed. */
  interface Sink {
    void onControl(StreamControl control);

    void onSegment(Lane lane, long position, byte[] bytes, int offset, int length);

    boolean isClosed();
  }

  private enum Part {
    PREAMBLE,
    HEADER,
    CONTROL,
    SEGMENT_HEADER,
    SEGMENT
  }

  private static final byte TLS_ALERT = 21;
  private static final byte TLS_HANDSHAKE = 22;

  private final Sink sink;
  private ByteBuffer buffer = ByteBuffer.allocate(64).limit(PREAMBLE.length);
  private Part part = Part.PREAMBLE;
  private byte type;
  private int segmentRemaining;
  private Lane lane = Lane.LIVE;
  private long position;

  RecordReader(Sink sink) {
    this.sink = sink;
  }

  /** Throws {@link MalformedException}, after which the reader is of no more use. */
  void read(byte[] bytes, int offset, int length) {
    int at = offset;
    int end = offset + length;
    while (at < end && !sink.isClosed()) {
      at += part == Part.SEGMENT ? pass(bytes, at, end - at) : gather(bytes, at, end - at);
    }
  }

  private int pass(byte[] bytes, int at, int available) {
    int count = Math.min(segmentRemaining, available);
    sink.onSegment(lane, position, bytes, at, count);
    position += count;
    segmentRemaining -= count;
    if (segmentRemaining == 0) {
      expect(Part.HEADER, RECORD_HEADER_BYTES);
    }
    return count;
  }

  private int gather(byte[] bytes, int at, int available) {
    int count = Math.min(buffer.remaining(), available);
    buffer.put(bytes, at, count);
    while (part != Part.SEGMENT && !buffer.hasRemaining()) {
      buffer.flip();
      switch (part) {
        case PREAMBLE -> onPreamble();
        case HEADER -> onHeader();
        case CONTROL -> onControl();
        case SEGMENT_HEADER -> onSegmentHeader();
        case SEGMENT -> throw new IllegalStateException("segments are not gathered");
      }
    }
    return count;
  }

  private void onPreamble() {
    if (!buffer.equals(ByteBuffer.wrap(PREAMBLE))) {
      boolean tls = buffer.get(0) == TLS_HANDSHAKE || buffer.get(0) == TLS_ALERT;
      throw new MalformedException(
          tls && buffer.get(1) == 3
              ? "it speaks TLS, and this node is set to plaintext"
              : "it does not speak Troupe's protocol");
    }
    expect(Part.HEADER, RECORD_HEADER_BYTES);
  }

  private void onHeader() {
    type = buffer.get();
    int length = buffer.getInt();
    if (type == WireFormat.SEGMENT && length > SEGMENT_HEADER_BYTES) {
      segmentRemaining = length - SEGMENT_HEADER_BYTES;
      expect(Part.SEGMENT_HEADER, SEGMENT_HEADER_BYTES);
    } else if (type != WireFormat.SEGMENT && length >= 0 && length <= MAX_CONTROL_BYTES) {
      expect(Part.CONTROL, length);
    } else {
      throw new MalformedException(
          "it sent a record of the impossible length " + Integer.toUnsignedString(length));
    }
  }

  private void onControl() {
    StreamControl control = WireFormat.decode(type, buffer);
    expect(Part.HEADER, RECORD_HEADER_BYTES);
    sink.onControl(control);
  }

  private void onSegmentHeader() {
    int index = buffer.get();
    if (index < 0 || index >= LANES.size()) {
      throw new MalformedException("it sent on the unknown lane " + index);
    }
    lane = LANES.get(index);
    position = buffer.getLong();
    part = Part.SEGMENT;
  }

  private void expect(Part next, int length) {
    part = next;
    buffer =
        length > buffer.capacity() ? ByteBuffer.allocate(length) : buffer.clear().limit(length);
  }
}
