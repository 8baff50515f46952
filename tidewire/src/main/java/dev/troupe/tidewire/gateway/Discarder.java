package dev.troupe.tidewire.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/**
 * Reads a half-closed socket whose frames cannot be decoded any more, or are not worth it. Any
 * bytes may be a pong. A client that sends many is closed at once.
 */
final class Discarder extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MOST_BYTES = 2 * Limits.MAX_MESSAGE_BYTES;

  private final Runnable onBytes;
  private long discarded;

  Discarder(Runnable onBytes) {
    this.onBytes = onBytes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    discarded += bytes.readableBytes();
    if (discarded > MOST_BYTES) {
      context.close();
    } else {
      onBytes.run();
    }
  }
}
