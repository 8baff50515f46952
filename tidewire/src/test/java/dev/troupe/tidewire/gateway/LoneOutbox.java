package dev.troupe.tidewire.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** An outbox with a real socket and an event loop, and no gateway. */
@SuppressWarnings("NullAway") // An outbox uses only the limits and the counts of its service.
final class LoneOutbox implements AutoCloseable {
  final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  final Socket client = new Socket();
  final AtomicLong loopsLateUntil = new AtomicLong(System.nanoTime());
  final Outbox outbox;

  LoneOutbox() throws IOException {
    var accepted = new CompletableFuture<DirectChannel>();
    var bootstrap =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(DirectChannel.Listener::new)
            .childOption(ChannelOption.SO_SNDBUF, 32 << 10)
            .childHandler(
                new ChannelInitializer<DirectChannel>() {
                  @Override
                  protected void initChannel(DirectChannel channel) {
                    accepted.complete(channel);
                  }
                });
    client.connect(
        Listener.bind(bootstrap, new InetSocketAddress("127.0.0.1", 0)).channel().localAddress());
    var service =
        new Service(null, null, null, Limits.DEFAULT, null, null, new AtomicLong(), loopsLateUntil);
    outbox = new Outbox(accepted.join(), service);
  }

  @Override
  public void close() throws IOException {
    outbox.hangUp();
    client.close();
    loop.shutdownGracefully().syncUninterruptibly();
  }
}
