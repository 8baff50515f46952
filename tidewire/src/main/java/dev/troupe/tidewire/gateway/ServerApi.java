package dev.troupe.tidewire.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.node.http.Lobby;
import dev.troupe.tidewire.chat.Chat;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Serves the chat over HTTP to a deployment's own servers, as {@code docs/chat.md} describes. It
 * has a port and a key of its own.
 */
public final class ServerApi implements AutoCloseable {
  /** Each can make the node hold a head and a body. */
  static final int MAX_STRANGERS = Lobby.placesFor(2 * Limits.MAX_MESSAGE_BYTES);

  /** Longer than load balancers keep an idle connection. */
  private static final int IDLE_SECONDS = 120;

  private static final int CLOSING_SECONDS = 3;

  final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("api", true), NioIoHandler.newFactory());

  private final Lobby strangers = new Lobby(MAX_STRANGERS);
  private final Callers callers;
  private final RefusalLog refusals = new RefusalLog();
  private final LongPauses pauses = new LongPauses(loop.next());
  private final byte[] key;
  private final ApiRoutes routes;
  private final Arrivals arrivals;
  private final URI uri;

  /**
   * Starts listening.
   *
   * @param keyFile holds what callers must send as their bearer token
   * @param address port 0 stands for any
   * @throws IllegalArgumentException if the key cannot be read, or is too short
   * @throws IllegalStateException if it cannot listen there
   */
  public ServerApi(Chat chat, Path keyFile, InetSocketAddress address) {
    this(chat, keyFile, address, Callers.PLACES);
  }

  ServerApi(Chat chat, Path keyFile, InetSocketAddress address, int places) {
    callers = new Callers(places);
    routes = new ApiRoutes(chat);
    arrivals = new Arrivals(chat::nanoTime);
    var _ =
        loop.scheduleWithFixedDelay(
            arrivals::tick, 0, Arrivals.BETWEEN_TICKS.toMillis(), TimeUnit.MILLISECONDS);
    try {
      key = SecretFile.read(keyFile);
      var bootstrap =
          new ServerBootstrap()
              .group(loop)
              .channel(NioServerSocketChannel.class)
              .handler(strangers)
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      greet(channel);
                    }
                  });
      uri = Listener.bind(bootstrap, address).uri("http", "");
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** Where it listens. */
  public URI uri() {
    return uri;
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly(CLOSING_SECONDS, SECONDS);
  }

  private void greet(Channel channel) {
    var connection = new ApiConnection(key, routes, pauses, arrivals, callers, refusals);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(true, 0, 0, IDLE_SECONDS, SECONDS),
            connection.onBytes(),
            HttpRequests.codec(),
            connection.onKey(() -> strangers.release(channel)),
            new HttpServerKeepAliveHandler(),
            new ApiConnection.Bodies(),
            connection);
  }
}
