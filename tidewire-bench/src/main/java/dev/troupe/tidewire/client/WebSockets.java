package dev.troupe.tidewire.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.net.InetSocketAddress;
import java.net.URI;

/** Opens WebSockets to servers on this machine, and serves them all on one thread. */
public final class WebSockets {
  private static final int CONNECT_MILLIS = 10_000;

  /** Linux takes long to find a free port once one address has used half of them. */
  private static final int SOURCE_ADDRESSES = 200;

  /** While thousands wait to connect, those that have connected get their turn after this long. */
  private static final int TASK_QUANTUM_MILLIS = 1;

  private final boolean epoll = Epoll.isAvailable();
  private final EventLoop loop =
      new SingleThreadIoEventLoop(
          null,
          new DefaultThreadFactory("sockets", true),
          epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MILLIS);
  private final Bootstrap bootstrap =
      new Bootstrap()
          .group(loop)
          .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
          .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS);

  private int opened;

  /**
   * Begins to connect. If that fails, the listener is told of a close. Sockets that were aborted
   * before this call give up their files first.
   */
  public WebSocket open(URI server, WebSocket.Listener listener) {
    var socket = new WebSocket(loop, server, listener);
    loop.execute(
        () -> {
          var source =
              new InetSocketAddress("127.0.0." + (epoll ? 1 + opened++ % SOURCE_ADDRESSES : 1), 0);
          var target = new InetSocketAddress(server.getHost(), server.getPort());
          socket.follow(bootstrap.clone().handler(socket.initializer()).connect(target, source));
        });
    return socket;
  }
}
