package dev.troupe.cluster.transport;

import dev.troupe.cluster.stream.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Netty channel as the stream protocol wants to see it. The protocol calls it, and is called, on
 * the network's thread. The channel is served there too, or by one of the {@link SocketThreads}.
 *
 * <p>Invariant: whatever is asked of the channel reaches it in order. A move is queued behind what
 * was asked before, and what is asked during it is held back.
 */
final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(SocketConnection.class);

  /** Four TLS records, and small enough for the allocator to pool. */
  static final int BUFFER_BYTES = 64 << 10;

  /** Far more than the windows of a stream let a peer have under way. */
  private static final int MOST_BYTES_HANDED_OVER = 64 << 20;

  private final SocketNetwork network;
  private final Channel channel;
  private final String remote;
  private final String resolved;
  private final List<ByteBuffer> unflushed = new ArrayList<>();
  private final ChannelFutureListener afterWrite;
  private int unflushedBytes;
  private @Nullable Listener listener;
  private final AtomicInteger bytesHandedOver = new AtomicInteger();

  /** Whether bytes have come. The handshake of TLS is then over, so the channel may move. */
  private boolean hasRead;

  private EventLoop server;

  /** Null unless the channel is moving. */
  private @Nullable List<Runnable> heldBack;

  private boolean closed;
  private TcpCounts counts = TcpCounts.NONE;

  SocketConnection(SocketNetwork network, Channel channel, InetSocketAddress remote) {
    this.network = network;
    this.channel = channel;
    this.remote = remote.getHostString() + ":" + remote.getPort();
    this.resolved = remote.toString();
    server = network.loop();
    afterWrite = written -> network.onFailure(written.cause());
  }

  void start(Function<Connection, Listener> listeners) {
    Listener made = listeners.apply(this);
    listener = made;
    channel.pipeline().addLast(this);
    channel.closeFuture().addListener(_ -> network.execute(() -> made.onClosed("it was closed")));
  }

  void onRefused() {
    listener().onRefused();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    unflushed.add(ByteBuffer.wrap(bytes, offset, length));
    unflushedBytes += length;
  }

  @Override
  public void flush() {
    ByteBuffer[] pieces = unflushed.toArray(ByteBuffer[]::new);
    int count = unflushedBytes;
    unflushed.clear();
    unflushedBytes = 0;
    onServer(() -> send(pieces, count));
    onPassed(count);
  }

  /** Gathers the pieces into few buffers, so that a small flush is one record and one packet. */
  private void send(ByteBuffer[] pieces, int bytes) {
    int piece = 0;
    for (int left = bytes; left > 0; left -= BUFFER_BYTES) {
      int size = Math.min(left, BUFFER_BYTES);
      ByteBuf out = network.newBuffer(size);
      while (out.readableBytes() < size) {
        ByteBuffer from = pieces[piece];
        int count = Math.min(from.remaining(), size - out.readableBytes());
        out.writeBytes(from.array(), from.position(), count);
        piece += from.position(from.position() + count).hasRemaining() ? 0 : 1;
      }
      channel.writeAndFlush(out).addListener(afterWrite);
    }
  }

  @Override
  public void close() {
    closed = true;
    onServer(channel::close);
  }

  private void onServer(Runnable task) {
    if (heldBack != null) {
      heldBack.add(task);
    } else if (server == network.loop()) {
      task.run();
    } else {
      server.execute(
          () -> {
            try {
              task.run();
            } catch (RuntimeException | Error failure) { // No later bytes may follow a hole.
              channel.pipeline().fireExceptionCaught(failure);
            }
          });
    }
  }

  private void onPassed(int bytes) {
    boolean belongsAway = network.isHeavyAfter(bytes);
    boolean isAway = server != network.loop();
    if (belongsAway != isAway && heldBack == null && !closed && hasRead) {
      moveTo(belongsAway ? network.nextSocketThread() : network.loop());
    }
  }

  private void moveTo(EventLoop next) {
    List<Runnable> later = new ArrayList<>();
    Runnable arrive =
        () -> {
          server = next;
          heldBack = null;
          later.forEach(this::onServer);
        };
    onServer(
        () ->
            channel
                .deregister()
                .addListener(
                    _ -> next.register(channel).addListener(_ -> network.execute(arrive))));
    heldBack = later;
  }

  @Override
  public boolean hasBeenPoor() {
    TcpCounts earlier = counts;
    counts = TcpCounts.of(channel);
    return counts.isPoorSince(earlier);
  }

  @Override
  public String remote() {
    return remote;
  }

  @Override
  public String resolved() {
    return resolved;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    listener().onConnected();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    if (network.loop().inEventLoop()) {
      read(in);
    } else {
      if (bytesHandedOver.addAndGet(in.readableBytes()) > MOST_BYTES_HANDED_OVER) {
        channel.close();
      }
      network.execute(
          () -> {
            bytesHandedOver.addAndGet(-in.readableBytes());
            try {
              read(in);
            } catch (RuntimeException | Error failure) {
              onFailure(failure);
            }
          });
    }
  }

  private void read(ByteBuf in) {
    try {
      hasRead = true;
      onPassed(in.readableBytes());
      if (in.hasArray()) {
        listener().onBytes(in.array(), in.arrayOffset() + in.readerIndex(), in.readableBytes());
        return;
      }
      byte[] scratch = network.scratch();
      while (in.isReadable()) {
        int count = Math.min(in.readableBytes(), scratch.length);
        in.readBytes(scratch, 0, count);
        listener().onBytes(scratch, 0, count);
      }
    } finally {
      in.release();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent done
        && done.cause() instanceof SSLException failure) {
      onTlsFailure(failure);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    if (network.loop().inEventLoop()) {
      onFailure(thrown);
    } else {
      network.execute(() -> onFailure(thrown));
      channel.close();
    }
  }

  private void onFailure(Throwable thrown) {
    network.onFailure(thrown);
    Throwable cause = thrown instanceof DecoderException ? thrown.getCause() : thrown;
    switch (cause) {
      case SSLException failure -> onTlsFailure(failure);
      case IOException broken ->
          LOG.debug("The connection with {} broke: {}", remote, broken.toString());
      case null, default ->
          LOG.error("Closing the connection with {} after a failure", remote, thrown);
    }
    close();
  }

  private void onTlsFailure(SSLException failure) {
    if (!closed) {
      closed = true; // Netty closes it, once the alert is out.
      if (Tls.isAbandonment(failure)) {
        LOG.debug("{} gave up the handshake: {}", remote, failure.toString());
      } else {
        network.complain("No TLS session with " + remote, Tls.explain(failure));
      }
    }
  }

  private Listener listener() {
    return Objects.requireNonNull(listener);
  }
}
