package dev.troupe.tidewire.gateway;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * All that is sent to one client, from any thread and without waiting. Once one frame is dropped,
 * so is every later one, and the connection closes.
 */
final class Outbox {
  /** About what a frame costs beside its content, while it waits. */
  private static final int OVERHEAD_BYTES = 200;

  private static final int ALWAYS_ALLOWED_BYTES = 4 << 10;

  /** A socket that is closed while the client is sending is reset, which can lose the farewell. */
  private static final int LINGER_SECONDS = 2;

  private final Channel channel;
  private final Limits limits;
  private final AtomicLong unreadOfAll;
  private final AtomicLong unread = new AtomicLong();
  private final AtomicBoolean closing = new AtomicBoolean();

  Outbox(Channel channel, Limits limits, AtomicLong unreadOfAll) {
    this.channel = channel;
    this.limits = limits;
    this.unreadOfAll = unreadOfAll;
  }

  void send(byte[] json) {
    send(new TextWebSocketFrame(Unpooled.wrappedBuffer(json)));
  }

  void send(WebSocketFrame frame) {
    boolean scarce = unreadOfAll.get() > limits.maxUnreadOfAll();
    if (unread.get() > (scarce ? ALWAYS_ALLOWED_BYTES : limits.maxUnread())) {
      close(Farewell.TOO_SLOW);
    }
    if (isClosing()) {
      frame.release();
      return;
    }
    int bytes = frame.content().readableBytes() + OVERHEAD_BYTES;
    count(bytes);
    onEventLoop(() -> write(frame, bytes));
  }

  /** Says why after what has been sent so far. The first reason stands. */
  void close(Farewell why) {
    if (closing.compareAndSet(false, true)) {
      onEventLoop(
          () -> {
            channel.writeAndFlush(why.frame());
            channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
          });
    }
  }

  /** Closes without waiting for the client's farewell, since that has come. */
  void hangUp() {
    close(Farewell.GOODBYE);
    onEventLoop(channel::close);
  }

  /** Reads no more from a client that is being closed. A decoder would ask for more by itself. */
  void stopListening() {
    if (channel.config().isAutoRead()) {
      channel.config().setAutoRead(false);
      channel
          .pipeline()
          .addFirst(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void read(ChannelHandlerContext context) {}
              });
    }
  }

  boolean isClosing() {
    return closing.get();
  }

  private void write(WebSocketFrame frame, int bytes) {
    channel
        .writeAndFlush(frame)
        .addListener(
            written -> {
              count(-bytes);
              if (!written.isSuccess()) {
                channel.close();
              }
            });
  }

  private void count(int bytes) {
    unread.addAndGet(bytes);
    unreadOfAll.addAndGet(bytes);
  }

  /** Queues even when it is on the loop, so that nothing overtakes what other threads have sent. */
  private void onEventLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException _) {
      // The gateway has stopped, and has closed the channel.
    }
  }
}
