package dev.troupe.tidewire.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker13;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The client's end of one WebSocket. Any thread may send. */
public final class WebSocket {
  /** The code of a connection that ended without a close frame, or never began. */
  public static final int NO_CLOSE_FRAME = 1006;

  /** The code of a connection on which the server said something that cannot be read. */
  public static final int UNREADABLE = 1002;

  private static final Logger LOG = LoggerFactory.getLogger(WebSocket.class);
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final int MAX_RESPONSE_BYTES = 4096;

  /** Its methods run one at a time, on the thread of the sockets. */
  public interface Listener {
    /** The handshake is done. */
    void onOpen(WebSocket socket);

    /** The content of one frame. If this throws, the connection is closed as unreadable. */
    void onMessage(byte[] message) throws Exception;

    /** The last call, which comes once. */
    void onClosed(int code);
  }

  private final EventLoop loop;
  private final URI server;
  private final Listener listener;
  private volatile @Nullable Channel channel;
  private volatile boolean hasEnded;
  private int closeCode = NO_CLOSE_FRAME;

  WebSocket(EventLoop loop, URI server, Listener listener) {
    this.loop = loop;
    this.server = server;
    this.listener = listener;
  }

  /** Sends a text, once the handshake is done. Nothing happens if the connection has ended. */
  public void send(byte[] text) {
    channel().writeAndFlush(new TextWebSocketFrame(Unpooled.wrappedBuffer(text)));
  }

  /** Drops the connection without a close frame, as a phone does that loses its network. */
  public void abort() {
    loop.execute(
        () -> {
          if (!hasEnded) {
            channel().close();
          }
        });
  }

  /** Whether the connection has yet to end. */
  public boolean isOpen() {
    return !hasEnded;
  }

  ChannelHandler initializer() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel fresh) {

        fresh
            .pipeline()
            .addLast(
                new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), new Frames());
      }
    };
  }

  void follow(ChannelFuture connecting) {
    channel = connecting.channel();
    connecting.addListener(
        connected -> {
          if (connected.isSuccess()) {
            channel().closeFuture().addListener(_ -> end());
          } else {
            end(); // The bootstrap closes the channel, if it got as far as making one.
          }
        });
  }

  private void end() {
    hasEnded = true;
    listener.onClosed(closeCode);
  }

  private Channel channel() {
    return Objects.requireNonNull(channel);
  }

  private final class Frames extends SimpleChannelInboundHandler<Object> {
    private final WebSocketClientHandshaker handshaker =
        new WebSocketClientHandshaker13(
            server, WebSocketVersion.V13, null, false, EmptyHttpHeaders.INSTANCE, MAX_FRAME_BYTES);

    @Override
    public void channelActive(ChannelHandlerContext context) {
      handshaker.handshake(context.channel());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) throws Exception {
      if (!context.channel().isOpen()) {
        return;
      }
      switch (message) {
        case FullHttpResponse response -> {
          handshaker.finishHandshake(context.channel(), response);
          listener.onOpen(WebSocket.this);
        }
        case PingWebSocketFrame ping ->
            context.writeAndFlush(new PongWebSocketFrame(ping.content().retain()));
        case CloseWebSocketFrame close -> {
          closeCode = close.statusCode();
          context.close();
        }
        case WebSocketFrame frame -> listener.onMessage(ByteBufUtil.getBytes(frame.content()));
        default -> throw new IllegalStateException("Neither HTTP nor a frame: " + message);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (!(failure instanceof IOException) && context.channel().isOpen()) {
        LOG.warn("Closing a connection to {}", server, failure);
        closeCode = UNREADABLE;
      }
      context.close();
    }
  }
}
