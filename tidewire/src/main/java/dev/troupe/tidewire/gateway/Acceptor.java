package dev.troupe.tidewire.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Accepts clients as fast as the {@link Roster} has places for them. The rest of a crowd waits in
 * the kernel, where it takes none of the node's files or memory.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final int RETRY_MILLIS = 10;

  private final Roster roster;
  private final ChannelFutureListener onClosed;

  Acceptor(Roster roster) {
    onClosed = closed -> roster.onClosed(closed.channel());
    this.roster = roster;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel listener = context.channel();
    roster.arrive((Channel) accepted);
    ((Channel) accepted).closeFuture().addListener(onClosed);
    if (!roster.hasPlace() && listener.config().isAutoRead()) {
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
              if (roster.hasPlace()) {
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
