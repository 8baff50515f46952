package dev.troupe.tidewire.gateway;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads one client's frames, as RFC 6455 lays them out, and joins fragments into messages. */
final class FrameReader {
  /** Two bytes, the longest length, the mask, and the longest payload. */
  static final int MAX_FRAME_BYTES = 2 + Long.BYTES + Integer.BYTES + Limits.MAX_MESSAGE_BYTES;

  private static final int RESERVED = 0x70;
  private static final int OPCODE = 0x0f;
  private static final int MASKED = 0x80;

  /**
   * One frame.
   *
   * @param opcode that of its message, if it is the last fragment; {@link Frame#CONTINUATION} for
   *     every fragment before that
   * @param content the whole message, or nothing if more fragments are to come
   * @param length of this frame's own payload
   */
  record Received(int opcode, byte[] content, int length) {}

  /** The client has broken the protocol or a limit, so that nothing more can be read. */
  static final class Violation extends Exception {
    final Farewell farewell;

    Violation(Farewell farewell) {
      super(farewell.name(), null, false, false);
      this.farewell = farewell;
    }
  }

  /** The text so far, while a message is incomplete. */
  private @Nullable ByteArrayOutputStream fragments;

  /** Takes the next frame from {@code in}, or returns null and takes nothing if some is missing. */
  @Nullable Received read(ByteBuffer in) throws Violation {
    if (in.remaining() < 2) {
      return null;
    }
    int first = in.get(in.position());
    int second = in.get(in.position() + 1);
    int opcode = first & OPCODE;
    boolean isFinal = (first & Frame.FINAL) != 0;
    int shortLength = second & MASKED - 1;
    require((first & RESERVED) == 0 && (second & MASKED) != 0);
    switch (opcode) {
      case Frame.CLOSE, Frame.PING, Frame.PONG ->
          require(isFinal && shortLength < Frame.TWO_BYTE_LENGTH);
      case Frame.CONTINUATION -> require(fragments != null);
      case Frame.TEXT -> require(fragments == null);
      case Frame.BINARY -> throw new Violation(Farewell.NOT_TEXT);
      default -> throw new Violation(Farewell.BAD_FRAME);
    }
    byte[] payload = payload(in, shortLength, opcode == Frame.CONTINUATION);
    if (payload == null) {
      return null;
    }
    require(opcode != Frame.CLOSE || isLawfulClose(payload));
    return isFinal && opcode != Frame.CONTINUATION
        ? new Received(opcode, payload, payload.length)
        : addFragment(payload, isFinal);
  }

  private byte @Nullable [] payload(ByteBuffer in, int shortLength, boolean continues)
      throws Violation {
    int at = in.position() + 2;
    long length = shortLength;
    if (shortLength >= Frame.TWO_BYTE_LENGTH) {
      boolean isLong = shortLength == Frame.EIGHT_BYTE_LENGTH;
      int lengthBytes = isLong ? Long.BYTES : Short.BYTES;
      if (at + lengthBytes > in.limit()) {
        return null;
      }
      length = isLong ? in.getLong(at) : in.getChar(at);
      require(length >= (isLong ? Character.MAX_VALUE + 1 : Frame.TWO_BYTE_LENGTH));
      at += lengthBytes;
    }
    int earlier = continues && fragments != null ? fragments.size() : 0;
    if (length > Limits.MAX_MESSAGE_BYTES - earlier) {
      throw new Violation(Farewell.TOO_BIG);
    }
    if (at + Integer.BYTES + length > in.limit()) {
      return null;
    }
    byte[] mask = new byte[Integer.BYTES];
    byte[] payload = new byte[(int) length];
    in.position(at).get(mask).get(payload);
    for (int i = 0; i < payload.length; i++) {
      payload[i] ^= mask[i % Integer.BYTES];
    }
    return payload;
  }

  private Received addFragment(byte[] payload, boolean isFinal) {
    var message = fragments == null ? new ByteArrayOutputStream() : fragments;
    message.writeBytes(payload);
    fragments = isFinal ? null : message;
    return isFinal
        ? new Received(Frame.TEXT, message.toByteArray(), payload.length)
        : new Received(Frame.CONTINUATION, new byte[0], payload.length);
  }

  /** It is empty, or begins with a code that may be sent. */
  private static boolean isLawfulClose(byte[] payload) {
    if (payload.length < Short.BYTES) { return payload.length == 0; }
    int code = ByteBuffer.wrap(payload).getChar();
    return (code >= 1000 && code <= 1003) || (code >= 1007 && code <= 1014) || (code >= 3000 && code <= 4999);
  }

  private static void require(boolean isLawful) throws Violation {
    if (!isLawful) {
      throw new Violation(Farewell.BAD_FRAME);
    }
  }
}
