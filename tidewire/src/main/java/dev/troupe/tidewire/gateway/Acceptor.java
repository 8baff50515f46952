package dev.troupe.tidewire.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops accepting while the gateway has all the sockets that it may, so that the node keeps its
 * reserve of files. New clients wait in the kernel meanwhile. Each socket that closes lets one more
 * in, and strangers who have had their time are closed to make room.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final int RETRY_MILLIS = 10;

  private final long maxSockets;
  private final Roster roster;
  private final AtomicLong sockets = new AtomicLong();

  Acceptor(long maxSockets, Roster roster) {
    this.maxSockets = maxSockets;
    this.roster = roster;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel listener = context.channel();
    ((Channel) accepted).closeFuture().addListener(_ -> sockets.decrementAndGet());
    if (sockets.incrementAndGet() >= maxSockets && listener.config().isAutoRead()) {
      listener.config().setAutoRead(false);
      resumeLater(listener);
    }
    context.fireChannelRead(accepted);
  }

  private void resumeLater(Channel listener) {
    listener
        .eventLoop()
        .schedule(
            () -> {
              if (sockets.get() < maxSockets) {
                listener.config().setAutoRead(true);
              } else {
                roster.dropSlowStrangers();
                resumeLater(listener);
              }
            },
            RETRY_MILLIS,
            MILLISECONDS);
  }
}
