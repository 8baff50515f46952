package dev.troupe.cluster.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what TLS handshakes can cost a node, since anybody who reaches its port can begin one.
 *
 * <p>A connection is a <i>stranger</i> until its handshake is complete, unless this node dialed it
 * or its first bytes {@linkplain Tls#hasHint show that it knows the cluster's authority}. Strangers
 * get a fixed number of sockets, of which the oldest makes room for the newest, and a fifth of one
 * thread. Other nodes thus never wait behind them.
 *
 * <p>Invariant: a task is queued only while its connection is open, and each connection has at most
 * one. Until its handshake is complete, a connection may send {@link #MAX_HANDSHAKE_BYTES}.
 *
 * <p>For the network's thread.
 */
final class HandshakeGuard {
  /** The JDK takes no handshake message of more than 32 KiB, and a real handshake has 2 or 3. */
  static final int MAX_HANDSHAKE_BYTES = 64 << 10;

  /** After a stranger's task, its thread rests for so many times as long as the task took. */
  private static final int REST_FACTOR = 4;

  private static final long LONGEST_REST_NANOS = 100_000_000;

  private final Supplier<Tls> tls;
  private final int maxStrangers;
  private final BiConsumer<String, String> complain;
  private final SequencedSet<Handshake> strangers = new LinkedHashSet<>();
  private final ThreadPoolExecutor forNodes;
  private final ThreadPoolExecutor forStrangers;

  /** {@code complain} is told whom a connection was closed to, and why. */
  HandshakeGuard(
      String node, Supplier<Tls> tls, int maxStrangers, BiConsumer<String, String> complain) {
    this.tls = tls;
    this.maxStrangers = maxStrangers;
    this.complain = complain;
    forNodes = threads(2, "troupe-handshake-" + node);
    forStrangers = threads(1, "troupe-strangers-" + node);
  }

  /** Puts TLS on a new connection. */
  void secure(Channel channel, boolean dialed, ByteBufAllocator allocator) {
    var handshake = new Handshake(channel, dialed);
    Tls current = tls.get();
    SslHandler handler = current.newHandler(dialed, allocator, handshake::submit);
    channel.pipeline().addLast(handshake, handler, new DateCheck(current, handler.engine()));
    handler
        .handshakeFuture()
        .addListener(
            done -> {
              if (done.isSuccess()) {
                strangers.remove(handshake);
                handshake.isComplete = true;
              }
            });
    channel.closeFuture().addListener(_ -> handshake.onClosed());
    if (!dialed && strangers.add(handshake) && strangers.size() > maxStrangers) {
      strangers.removeFirst().drop("too many strangers are waiting to complete their handshake");
    }
  }

  void close() {
    forNodes.shutdownNow();
    forStrangers.shutdownNow();
  }

  private static ThreadPoolExecutor threads(int count, String name) {
    var pool =
        new ThreadPoolExecutor(
            count,
            count,
            10,
            SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static void runAndRest(Runnable task) {
    long began = System.nanoTime();
    task.run();
    LockSupport.parkNanos(Math.min(REST_FACTOR * (System.nanoTime() - began), LONGEST_REST_NANOS));
  }

  /** Sees one connection's bytes before TLS does. */
  private final class Handshake extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private boolean isNode;
    private boolean isComplete;
    private long bytesRead;
    private @Nullable Runnable queued;

    Handshake(Channel channel, boolean dialed) {
      this.channel = channel;
      this.isNode = dialed;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (bytesRead == 0 && !isNode && tls.get().hasHint(bytes)) {
        isNode = true;
        strangers.remove(this);
      }
      bytesRead += bytes.readableBytes();
      if (isComplete) {
        context.fireChannelRead(message).pipeline().remove(this);
      } else if (bytesRead <= MAX_HANDSHAKE_BYTES) {
        context.fireChannelRead(message);
      } else {
        // While a task of the handshake waits, TLS would gather all that comes.
        bytes.release();
        drop("it sent more than " + MAX_HANDSHAKE_BYTES + " bytes during its handshake");
      }
    }

    /** A handshake's arithmetic runs on other threads, so that a hundred at once delay no ping. */
    void submit(Runnable task) {
      if (channel.isOpen()) {
        queued = isNode ? task : () -> runAndRest(task);
        pool().execute(queued);
      }
    }

    void onClosed() {
      strangers.remove(this);
      if (queued != null) {
        pool().remove(queued);
      }
    }

    /** Closes the socket itself, since a farewell in TLS would cost work and time. */
    void drop(String why) {
      complain.accept("Turned away " + channel.remoteAddress(), why);
      channel.pipeline().firstContext().close();
    }

    private ThreadPoolExecutor pool() {
      return isNode ? forNodes : forStrangers;
    }
  }
}
