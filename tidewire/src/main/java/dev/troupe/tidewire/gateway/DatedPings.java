package dev.troupe.tidewire.gateway;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long a client's frames can have been on their way, wherever they were held up. Each
 * ping has the connection's age in seconds, which its pong brings back. It runs on the event loop.
 *
 * <p>Only a post that has a key and brings no position needs that.
 *
 * <p>Invariant: a frame that is read behind a pong was sent after that pong's ping.
 */
final class DatedPings {
  private final long openedAt;
  private final int limit;
  private int sent;
  private int answered;

  DatedPings(long now, Duration limit) {
    openedAt = now;
    this.limit = (int) limit.toSeconds();
  }

  /** Whether what is read now was surely sent within the limit. */
  boolean isFresh(long now) {
    return ageAt(now) - answered < limit;
  }

  /** The ping to send, if one is due. Two fit into the limit, since a client may skip one. */
  @Nullable Frame takeDue(long now) {
    if (ageAt(now) - sent < limit / 2 - 1) {
      return null;
    }
    sent = ageAt(now);
    return Frame.of(Frame.PING, ByteBuffer.allocate(Integer.BYTES).putInt(sent).array());
  }

  void onPong(ByteBuf content) {
    if (content.readableBytes() == Integer.BYTES) {
      int age = content.getInt(content.readerIndex());
      answered = age <= sent ? Math.max(answered, age) : answered;
    }
  }

  private int ageAt(long now) {
    return (int) TimeUnit.NANOSECONDS.toSeconds(now - openedAt);
  }
}
