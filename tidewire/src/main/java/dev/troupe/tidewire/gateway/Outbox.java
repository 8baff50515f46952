package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event.Published;
import io.netty.buffer.ByteBuf;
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
import java.util.concurrent.locks.LockSupport;

/**
 * All that is sent to one client, from any thread and without waiting. Once one frame is dropped,
 * so is every later one, and the connection closes.
 */
final class Outbox {
  /** About what a frame costs beside its content, while it waits. */
  private static final int OVERHEAD_BYTES = 200;

  private static final int ALWAYS_ALLOWED_BYTES = 4 << 10;

  /** How far a replay may run ahead of what the kernel has taken. */
  private static final int REPLAY_BYTES = 32 << 10;

  private static final long SHORTEST_WAIT_NANOS = 1_000_000;
  private static final long LONGEST_WAIT_NANOS = 50_000_000;

  /** A socket that is closed while the client is sending is reset, which can lose the farewell. */
  private static final int LINGER_SECONDS = 2;

  private final Channel channel;
  private final Limits limits;
  private final Unread unreadOfAll;
  private final AtomicLong unread = new AtomicLong();
  private final AtomicBoolean closing = new AtomicBoolean();

  Outbox(Channel channel, Limits limits, Unread unreadOfAll) {
    this.channel = channel;
    this.limits = limits;
    this.unreadOfAll = unreadOfAll;
  }

  void send(byte[] json) {
    send(new TextWebSocketFrame(Unpooled.wrappedBuffer(json)));
  }

  void send(WebSocketFrame frame) {
    if (!admitsMore()) {
      frame.release();
      return;
    }
    int bytes = frame.content().readableBytes() + OVERHEAD_BYTES;
    count(bytes, bytes);
    onEventLoop(() -> write(frame, () -> count(-bytes, -bytes)));
  }

  /** Sends a post whose bytes count in full for this client, and once for all together. */
  void sendShared(Published<Post> post) {
    if (!admitsMore()) {
      return;
    }
    ByteBuf frame = unreadOfAll.hold(post, channel.alloc());
    int bytes = frame.readableBytes() + OVERHEAD_BYTES;
    count(bytes, OVERHEAD_BYTES);
    Runnable done =
        () -> {
          count(-bytes, -OVERHEAD_BYTES);
          unreadOfAll.release(post);
        };
    if (!onEventLoop(() -> write(frame.retainedDuplicate(), done))) {
      done.run();
    }
  }

  /**
   * Blocks until little waits for the client. A replay calls this before each post, and so goes at
   * the client's pace instead of using up its allowance. One that reads nothing is closed.
   */
  void awaitCapacity() {
    long began = System.nanoTime();
    while (unread.get() > Math.min(REPLAY_BYTES, allowedBytes() / 2) && !isClosing()) {
      if (System.nanoTime() - began > limits.maxStall().toNanos()) {
        close(Farewell.TOO_SLOW);
      }
      // The longer the client has taken, the less often it is worth a look.
      LockSupport.parkNanos(
          Math.clamp(System.nanoTime() - began, SHORTEST_WAIT_NANOS, LONGEST_WAIT_NANOS));
    }
  }

  private boolean admitsMore() {
    if (unread.get() > allowedBytes()) {
      close(Farewell.TOO_SLOW);
    }
    return !isClosing();
  }

  private long allowedBytes() {
    return unreadOfAll.bytes() > limits.maxUnreadOfAll()
        ? ALWAYS_ALLOWED_BYTES
        : limits.maxUnread();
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

  private void write(Object frame, Runnable done) {
    channel
        .writeAndFlush(frame)
        .addListener(
            written -> {
              done.run();
              if (!written.isSuccess()) {
                channel.close();
              }
            });
  }

  private void count(int forThisClient, int forAll) {
    unread.addAndGet(forThisClient);
    unreadOfAll.add(forAll);
  }

  /** Queues even when it is on the loop, so that nothing overtakes what other threads have sent. */
  private boolean onEventLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false; // The gateway has stopped, and has closed the channel.
    }
  }
}
