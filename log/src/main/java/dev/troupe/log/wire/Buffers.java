package dev.troupe.log.wire;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Buffers that are made when first needed, and grow. */
public final class Buffers {
  private Buffers() {}

  /** The buffer itself, or a larger one with its contents. */
  public static ByteBuffer withRoom(@Nullable ByteBuffer buffer, int bytes) {
    if (buffer == null) {
      return ByteBuffer.allocate(bytes);
    }
    return buffer.remaining() >= bytes
        ? buffer
        : ByteBuffer.allocate(2 * buffer.position() + bytes).put(buffer.flip());
  }
}
