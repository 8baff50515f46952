package dev.troupe.cluster.transport;

import dev.troupe.cluster.stream.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Netty channel as the stream protocol wants to see it. For the network's thread. */
final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(SocketConnection.class);

  /** Four TLS records, and small enough for the allocator to pool. */
  static final int BUFFER_BYTES = 64 << 10;

  private final SocketNetwork network;
  private final Channel channel;
  private final String remote;
  private final String resolved;
  private final List<ByteBuffer> unflushed = new ArrayList<>();
  private final ChannelFutureListener afterWrite;
  private int unflushedBytes;
  private @Nullable Listener listener;
  private boolean closed;
  private TcpCounts counts = TcpCounts.NONE;

  SocketConnection(SocketNetwork network, Channel channel, InetSocketAddress remote) {
    this.network = network;
    this.channel = channel;
    this.remote = remote.getHostString() + ":" + remote.getPort();
    this.resolved = remote.toString();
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

  /** Gathers the pieces into few buffers, so that a small flush is one record and one packet. */
  @Override
  public void flush() {
    int piece = 0;
    while (unflushedBytes > 0) {
      int size = Math.min(unflushedBytes, BUFFER_BYTES);
      ByteBuf out = network.newBuffer(size);
      while (out.readableBytes() < size) {
        ByteBuffer from = unflushed.get(piece);
        int count = Math.min(from.remaining(), size - out.readableBytes());
        out.writeBytes(from.array(), from.position(), count);
        piece += from.position(from.position() + count).hasRemaining() ? 0 : 1;
      }
      unflushedBytes -= size;
      channel.writeAndFlush(out).addListener(afterWrite);
    }
    unflushed.clear();
  }

  @Override
  public void close() {
    closed = true;
    channel.close();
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
    try {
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
