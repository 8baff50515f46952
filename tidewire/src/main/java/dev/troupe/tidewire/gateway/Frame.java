package dev.troupe.tidewire.gateway;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A WebSocket frame that is ready for a socket. Many clients may be sent the same one. */
final class Frame {

  static final int TEXT = 1;

  static final int CLOSE = 8;
  static final int PING = 9;
  static final int PONG = 10;

  /** It takes 15 seconds at 4.4 kbit/s. */
  static final int PIECE_BYTES = 8 << 10;

  /** The bit of a frame's first byte that says that its message ends with it. */
  private static final int FINAL = 0x80;

  /** These two stand in place of a length of 126 or more, which then follows. */
  private static final int TWO_BYTE_LENGTH = 126;

  private static final int EIGHT_BYTE_LENGTH = 127;

  private final byte[] bytes;
  private final AtomicInteger backlogs = new AtomicInteger();

  /** Made once for all clients that take them. Two threads may both make it. */
  private volatile @Nullable List<Frame> pieces;

  private Frame(byte[] bytes) {
    this.bytes = bytes;
  }

  /** A whole WebSocket message in one frame. */
  static Frame of(int opcode, byte[] payload) {
    int length = payload.length;
    int lengthBytes =
        length < TWO_BYTE_LENGTH ? 0 : length <= Character.MAX_VALUE ? Short.BYTES : Long.BYTES;
    ByteBuffer frame = ByteBuffer.allocate(2 + lengthBytes + length).put((byte) (FINAL | opcode));
    switch (lengthBytes) {
      case 0 -> frame.put((byte) length);
      case Short.BYTES -> frame.put((byte) TWO_BYTE_LENGTH).putShort((short) length);
      default -> frame.put((byte) EIGHT_BYTE_LENGTH).putLong(length);
    }
    return new Frame(frame.put(payload).array());
  }

  /**
   * The text of a long frame as short messages, which each begin with {@code +}, and the last with
   * {@code =}. A browser shows nothing of a message until it is whole.
   */
  List<Frame> pieces() {
    if (pieces instanceof List<Frame> made) {
      return made;
    }
    var all = new ArrayList<Frame>();
    int from = 2 + (bytes[1] == TWO_BYTE_LENGTH ? Short.BYTES : Long.BYTES);
    while (from < bytes.length) {
      int to = Math.min(from + PIECE_BYTES, bytes.length);
      while (to < bytes.length && (bytes[to] & 0xC0) == 0x80) {
        to--; // It would split a character.
      }
      byte[] piece = Arrays.copyOfRange(bytes, from - 1, to);
      piece[0] = (byte) (to < bytes.length ? '+' : '=');
      all.add(of(TEXT, piece));
      from = to;
    }
    pieces = all;
    return all;
  }

  /** All of them, for one write. */
  static Frame joined(List<Frame> frames, int length) {
    if (frames.size() == 1) {
      return frames.getFirst();
    }
    ByteBuffer all = ByteBuffer.allocate(length);
    frames.forEach(frame -> all.put(frame.bytes));
    return new Frame(all.array());
  }

  int length() {
    return bytes.length;
  }

  ByteBuffer from(int offset) {
    return ByteBuffer.wrap(bytes, offset, bytes.length - offset);
  }

  /** It waits for one more client. Returns by how many bytes that makes all backlogs grow. */
  int hold() {
    return backlogs.getAndIncrement() == 0 ? bytes.length : 0;
  }

  /** It waits for one client fewer. Returns how many bytes that frees. */
  int release() {
    return backlogs.decrementAndGet() == 0 ? bytes.length : 0;
  }
}
