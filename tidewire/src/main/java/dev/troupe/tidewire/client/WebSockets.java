package dev.troupe.tidewire.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;

/** Opens WebSockets to servers on this machine, and serves them all on one thread. */
public final class WebSockets {
  private static final int CONNECT_MILLIS = 10_000;

  /** Linux takes long to find a free port once one address has used half of them. */
  private static final int SOURCE_ADDRESSES = 200;

  private final boolean epoll = Epoll.isAvailable();
  private final AtomicInteger opened = new AtomicInteger();
  private final Bootstrap bootstrap =
      new Bootstrap()
          .group(
              new MultiThreadIoEventLoopGroup(
                  1,
                  new DefaultThreadFactory("sockets", true),
                  epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()))
          .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
          .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS);

  /** Begins to connect. If that fails, the listener is told of a close. */
  public WebSocket open(URI server, WebSocket.Listener listener) {
    var socket = new WebSocket(server, listener);
    int source = epoll ? 1 + Math.floorMod(opened.getAndIncrement(), SOURCE_ADDRESSES) : 1;
    socket.follow(
        bootstrap
            .clone()
            .handler(socket.initializer())
            .connect(
                new InetSocketAddress(server.getHost(), server.getPort()),
                new InetSocketAddress("127.0.0." + source, 0)));
    return socket;
  }
}
